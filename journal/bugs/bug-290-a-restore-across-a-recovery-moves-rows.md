# Bug 290: after a restore from before a recovery, a follower charged events twice

**Showed.** A cell's first life had 100 events moved into a later window, where they were billed. After `cell recover` they landed in their own. The database was then restored from before both, and billed them there, under a key that the follower had never seen. It charged 200. Found by a tester.

**Cause.** A closed window stands only while the database has it. Once that is lost, the window is billed as the cell's new life has it, and nothing told the follower.

**Fix and cost.** Those of [bug 182](bug-182-a-restore-moves-the-upgrades-adjustments.md). The first commit from a cell's new life sets `biller.rebased_after`. Events that the recovery lost or left out are in the lost rows alone, and nothing gives them back to the database.

**Test.** `TestP7AFollowerIsToldOfRowsThatARestoreAcrossARecoveryChanges`, which also wants no refusal after a recovery alone, or after a later restore. A copy of the tester's script, whose follower starts again when refused, charged 100.
