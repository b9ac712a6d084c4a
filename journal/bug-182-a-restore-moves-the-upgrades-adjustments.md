# Bug 182: a restore from before the upgrade moves its adjustments to another row

**Not fixed.**

**Showed.** A backup was taken while 0.2 ran, and restored after the upgrade. The upgrade's credit then went on a window that 0.2 had closed before, and left the one that had had it. A follower that charges each key once had 19.7 s for 11.7. The database's own total was right. Found by a tester.

**Cause.** The rules change where the database's windows end. A restored database cannot know where that was the first time. For the same reason, going back to 0.2 from a backup and upgrading later posts the credit under a second key, and a follower takes it twice. That follows from the code, and was not run.

**Why it stays.** Nothing that outlasts the database holds that time. Changing the rules at the cells' present time would keep 0.2's rows as they were, but post the credit twice after every such restore. A fix has to keep the time in the cells, which is a new part of the protocol, and would not cover going back to 0.2. Neither was built.

**What changed.** The upgrade's steps say to stop 0.2 before the backup, which gives the same rows, and what a follower must do otherwise.

**Test.** `TestP9ARestoreFromBeforeAnUpgradeClosesTheSameRows` shows it.
