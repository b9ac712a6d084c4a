# A restore left a gap in the archive's windows

**How it showed.** On a busy machine, `TestARestoreGivesThePresentLifeAfterARecoveryIsDoneAgain` found a window missing from the archive.

**Found by** a run of the suite, read by a model.

**Cause.** A checkpoint's log had what unsealed windows and other readers needed, and not what the archiver itself did. A cell that was destroyed while the archiver was behind came back without the windows in between.

**Fix.** The log reaches back to the archiver's own position. An empty archive first gets one checkpoint without that, so that the cell can be restored early, and no window is written on the strength of it.

**Cost.** A new archive copies all the log that the cell retains before its second checkpoint and its first window.

**Test.** `TestARestoredCellHasTheWindowsThatTheArchiveStillLacks`.

In the same run, `TestTwoArchiversOutlastAServerThatFailsAndStalls` waited in vain for retention. With its writer slowed it failed alike: the archivers' cursor was past the window, and the log was still one open segment. It now saves events while it waits.
