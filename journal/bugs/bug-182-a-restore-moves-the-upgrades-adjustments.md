# Bug 182: a restore from before the upgrade moved its adjustments to another row

**Showed.** A backup was taken while 0.2 ran, and restored after the upgrade. The upgrade's credit then went on a window that 0.2 had closed before, and left the one that had had it. A follower that charges each key once had 19.7 s for 11.7. The database's own total was right. Found by a tester.

**Cause.** The rules change where the database's windows end, and a restored database cannot know where that was the first time. Rows depend on more than the cells' logs, and `bills --after-commit` went on as if they did not. [Bug 290](bug-290-a-restore-across-a-recovery-moves-rows.md) has the same root.

**What was tried first.** Only the upgrade's steps were changed. Keeping the time of the change in the cells was considered and not built: it would cover neither going back to 0.2 nor a recovery.

**Fix.** The lost rows are nowhere but with the follower, so only it can work out the difference. But its number shows that it has such rows, since no row of the database has that number. The database records its last commit before an upgrade, a change of cells or a cell's new life, in `biller.rebased_after`. `bills` refuses a number that no row has, unless a row since that change has a lower one, and says to ask from 0 and charge the difference. An ordinary restore is followed as before.

**Cost.** A column in format 4, and two index look-ups for each poll. A follower has a new error to handle. It is also refused where the rows turn out the same, as after a restore of the backup that was taken just before the upgrade. Nothing can tell a follower that reads the tables in SQL, so the manual gives it the same question to ask.

**Second fix.** The number showed the loss only until the follower had taken a row of the restored database, so a change that came later, while lost windows were still to be closed again, went untold. Now the biller records how far lost commits can have reached: the cells' lowest watermark, or their time if it closes by tenant. A follower whose number no row has is given nothing until the database has caught up with that. It costs two more columns, and that follower's wait. Waiting for all windows that ended before the number was tried first, and dropped: an absent host would have held the follower.

**Tests.** `TestP9AFollowerIsToldOfARestoreFromBeforeAnUpgrade`. The test that marked the bug wanted the same rows, which a restored database cannot know; it is now `TestP9ARestoreFromBeforeAnUpgradeBillsTheSameSum`. The tester's script was rerun as a copy whose follower starts again when refused, and that does not ask for unchanged rows: it charged 12.5 s for 12.5.

`TestP7AFollowerIsToldOfARecoveryThatComesWhileARestoredDatabaseCatchesUp` fails without the second fix: the follower charges 100 s in two windows. It used to require that the follower took a row in between, which is what the fix prevents. `TestP10AFollowerGoesOnAfterARestoreWhileAHostIsAway` holds the wait to its end.
