# Bug 2372: a clone reaps a sandbox that it shares with its running original

**Found by** a model that tried other fixes from outside.

**Showed.** A sandbox slept when the journal was copied, and the original woke it. The clone's forced exit reaped it, so 17.7 s were billed as 5.6.

**Cause.** Only a sandbox that the copy never knew was [unclaimed](../640-a-copy-inherits-its-originals-sandboxes.md).

**Fix.** The original's take of a stopped sandbox makes that unclaimed too.

Nothing shows which machine runs a sandbox that was running at the copy. So at level 2 a copy's forced reap is marked `guessed` if the run began before the copy had its own epoch, or before it last found another journal's events.

**What is left.** These are still reaped, with that mark:

- a sandbox that has run since before the copy;
- a woken one, with `--ack landed`. Such a copy never inherits, so a restored one would never list an unclaimed sandbox;
- a sandbox that a clone inherited from an original which turned on `--ack landed` after the copy, and was dropped.

**Cost.** A restored journal lists a woken sandbox only once its original is adopted or declared lost. A forced exit before then leaves it to its lease, with no mark, as it does a new one. A restored journal's true reaps can be marked needlessly.

**Tests.** `TestP9ACloneLeavesASandboxThatItsOriginalWoke` and `TestP9AClonesForcedReapIsMarkedIfTheSandboxRanAtTheCopy`.
