# Bug 2382: a clone inherits from an original that became disposable

**Found by** a model that tried the fix of bug 2353 from outside.

**Showed.** A journal was cloned. The original then turned on `--ack landed`, and was dropped for 9 s. The clone's forced exit reaped the original's running sandbox, so 36 s were billed as 23.

**Cause.** A copy inherits once no other epoch is in the minimum, and a welcome does not say how an epoch left.

**Fixed part.** The fix of bug 2372 marks that reap `guessed`, so the bill lists the sandbox.

**Why it stayed open.** The welcome would need a new field. That was not tried.

**How it ended.** [A welcome says whether the copy may inherit](../1353-forks-and-heirs.md), and it may not after a drop. The tests are `TestBug2382ACloneInheritsNothingFromAnOriginalThatBecameDisposable` and `TestP9ACopyInheritsExactlyWhenItsOriginalCannotBeRunning`.
