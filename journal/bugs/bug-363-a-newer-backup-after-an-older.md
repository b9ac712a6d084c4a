# Bug 363: a follower missed rows if a newer backup was restored after an older one

**Showed.** An old dump was restored, and the follower took some windows that were closed again, under numbers of the present time. A newer dump then replaced it. Its later rows had lower numbers, and were never printed.

**Found by** a tester, a model.

**Cause.** A number from a database that is still catching up said nothing of the windows that it had yet to close. `bills` took it that the follower had every row with a lower one.

**First fix.** The second fix of [bug 182](bug-182-a-restore-moves-the-upgrades-adjustments.md): a follower whose number the older backup lacks is given nothing until that has caught up. That left the follower whose number the older backup has, to which it looks like a biller that was down.

**Fix.** The number is all that a follower keeps, so it now holds the missing fact. Its last five bits bound how many windows the database was behind the time in its other bits (`billdb/number.go`). If no row has a follower's number, `bills` also prints the rows of the windows that the number does not vouch for, whatever their numbers. It does so only once a biller has committed since, as only that shows a recovery. A follower in SQL already starts from 0 in that case.

**Cost.** After lost commits, a follower whose number is from a catch-up, or from while a host was away, may be given rows again that the backup had all along. It already had to charge each key once. An odd number that was never a row's is read in the same way. A window with rows takes 32 numbers, so time outruns the numbers only below 31,000 such windows a second. No table changes.

**What was set aside.** Holding every follower during every catch-up hides closed rows in plain use. Printing all rows again for any lost number repeats the whole database after each failover. Numbering by the window's end gives no order to parts, and hides the changes of bug 182.

**Tests.** `TestP7AFollowerThatLostNothingMissesNoRowOfANewerBackup` and `TestP10AFollowerMissesNoRowWhicheverBackupsAreRestored` fail without the fix. The second restores backups at random, with parts, `--tenant` and `--to`. `TestP7AFollowerThatKeptUpIsGivenNoRowOfABackupAgain` holds the plain restore to what it was. The tester's script passes.
