# Bug 2329: a difference was moved out of a free trial, or into one

**Found by** a model that tried other fixes from outside.

**Showed.** After a lost state, 5,000 free tokens were on the first paid invoice. With a later trial, 5,000 paid ones were free.

**Cause.** A difference is dated when it is sent, so the checks of bug 2315 never ran.

**Fix.** A total that includes time in a trial is `unproven`, and none of it is sent. Any other difference waits until a present trial has ended.

**Cost.** One read for each total that differs. A person must bill the paid part of such a total.

**Test.** `TestADifferenceThatMayBeOfAFreeTrialIsOnlyListed`, `TestADifferenceWaitsUntilALaterFreeTrialHasEnded`.
