# Bug 2281: a restore forgets a resumed cell that is slow to answer

This bug is open.

**Found by** a model that tested the fix of [bug 2276](bug-2276-a-restore-forgot-a-resumed-cell.md) from outside.

**Shows.** A backup from before `--resume-cell` is restored, and that cell does not answer in the biller's first 5 s. The missing windows close without it: 100 units became 0.

**Cause.** A biller does not wait for a dropped cell, which may have been shut down. The restored database has no trace of the resumption.

**What was weighed.** No fix was tried. Waiting for every cell that a `--store` names would mend it. But that would stop the bills of a fleet that has shut a dropped cell down and kept its `store` line, which release 0.4.0 allows.

**Way round.** Give `--resume-cell` at the first start after such a restore. The biller then waits for that cell.

**Test.** `TestBug2281ARestoreWaitsForAResumedCellThatIsSlowToAnswer` expects the failure.
