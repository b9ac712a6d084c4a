# Bug 205: a damaged original gave up the rest of its run

**Showed.** In seed 700186 of `TestP9`, an image had landed 97 events of a run under a new epoch. The original had three of them damaged, and returned after the log had expired. It gave up 735 later events, which only it had.

**Found by** the author of the fix for [bug 22](bug-022-clone-after-the-log-expired.md), with fresh seeds.

**Cause.** A checksum under other seqs is worked out from every event. Failing to do so counted like a difference, which gives up the rest of the run.

**Fix.** If only damage is in the way, and nothing shows a clone, just the events that could not be checked are owed.

**Cost.** A loss is still declared for those, though they may have landed. The rest of the run was given up because a third copy may land it under other names. That can now double it, as in release 0.2.0. It takes a clone of the running process, a later image of this disk that compared in time, the damage, and the expired log. Nothing on this disk or in the welcome tells that from the seed's case.

**Test.** `TestP1ADamagedOriginalThatReturnsAfterTheLogHasExpiredLandsTheRestOfItsRun`.
