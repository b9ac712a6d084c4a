# Bug 313: a clock that proved right after a failed sync was judged again

**Showed.** In seed 7401336 of `TestP9`, a sync failed, the journal found its unchecked clock right, and the agent restarted. The machine was then paused for 9 s, and a stamp was billed that much late.

**Found by** fresh seeds of the simulation.

**Cause.** A failed journal leaves its spells pending in the file. The fix of [bug 303](bug-303-a-clock-checked-after-a-failed-sync.md) saves their errors, but one with no error has by then been dropped from memory. The next process measured it again, across the pause.

**Fix.** Such a spell is saved with an error of zero.

**Test.** `TestP9AClockThatProvedRightAfterAFailedSyncIsNotShiftedByALaterPause`, and the seed passes.
