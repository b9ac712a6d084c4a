# Bug 2281: a restore forgot a resumed cell that was slow to answer

**Found by** a model that tested the fix of [bug 2276](bug-2276-a-restore-forgot-a-resumed-cell.md) from outside.

**Showed.** A backup from before `--resume-cell` was restored, and that cell did not answer in the biller's first 5 s. The missing windows closed without it: 100 units became 0.

**Cause.** The restored database has no trace of the resumption, and the biller took 5 s of silence for proof that the cell was shut down. It did so twice: when it asked who the cell was, and when it read its log.

**Fix.** At its start the biller waits for every `--store` that may be a dropped cell, and logs why. It also waits for that cell's log once its database has lost commits. Only `--drop-cell` excuses a silent cell, since a resumption needs that flag taken out.

**Cost.** A biller that keeps the `store` line of a cell that is shut down, against the manual's advice, closes nothing after a restart until the line is removed.

**What it cannot see.** A cell that no `--store` names, or a silent one that `--drop-cell` names again. The manual says how to start after such a restore.

**Test.** `TestBug2281ARestoreWaitsForAResumedCellThatIsSlowToAnswer`. The last step of `TestP7CellsAreAddedAndDroppedUnderLoadByBillersThatAreKilled` required the old guess, and now gives `--drop-cell`.

**Ended** by [the witness](../1340-the-cells-witness-the-database.md), and a drop is now final. `TestBug2281NoWindowClosesWithoutACellThatARestoreForgot` and `TestBug2276ARestoreFromBeforeACellWasResumedIsRefused` replace the test above.
