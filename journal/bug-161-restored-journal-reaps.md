# Bug 161: a tracker on a restored journal reaped sandboxes at the time of the backup

**How it showed.** 18.5 s that had landed was billed as 0. Found by a tester.

**Cause.** The list was the backup's, and nothing said so. Even after the recall, only a stop of the original changed it.

**Fix.** The recall brings each listed sandbox up to its last landed event. Until then a copy's list says `behind`. A tracker waits 2 s for that to end, and otherwise saves no reap of its own.

**Cost.** On a copy that is cut off, a sandbox that died unrecorded is charged to the end of its lease, and stays listed, until a tracker starts again. A block-level image with no witness does not know that it is a copy until it connects, so its tracker can still reap too early.

**Tests.** `TestABackupsListIsBehindUntilItHasRecalledItsOriginal`, and "a copy that has not heard what its original saved" in `TestATrackerTakesUpAHistory`.

**An image with no witness.** A tracker now also waits up to 2 s for the first word from the cell after a boot, if a listed sandbox was ended by it. A cut-off boot starts that much later, and loses no time by it ("an image that learns from the cell that it is a copy", and "a cut-off boot, whose sandbox does not wait for the cell").

**Still open** for an image that is cut off for longer. It then has just what a power cut at the image's time would leave, and that calls for the reap. Only a journal that withdrew a saved event once it learnt of its original could mend the bill. `TestAnImageThatIsCutOffTakesBackNothingThatItsOriginalLanded` shows it.
