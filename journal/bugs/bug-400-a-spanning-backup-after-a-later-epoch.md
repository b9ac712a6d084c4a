# Bug 400: a backup that spanned a restart landed again what a later epoch had landed

**Showed.** An agent restarted while cut off, and saved a meter with no id. A backup had `state` from before the restart, and the segment from after. The meter landed under a new epoch, from a whole copy or after a declared loss. An agent on the backup then landed it again.

**Found by** a tester, in the third fix of [276](bug-276-restore-in-place-lands-twice.md).

**Cause.** The leader looks for a run that ends in one epoch's table and goes on among the backup's names. This restart was at the edge between two epochs, so neither table had both runs.

**Fix.** For another journal's branch from one of the backup's epochs, the leader also gives the places that follow from the branch's seq. The recall compares them as before. No format or message changed.

**Cost.** An event with no id is taken for a repeat if a copy's branch landed one with the same content and time at the same distance from the branch, and its journal has restarted since it was saved.

**Test.** `TestP1ABackupThatSpansARestartLandsNothingThatALaterEpochHasLanded`, which fails without the fix.
