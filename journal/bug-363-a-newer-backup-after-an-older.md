# Bug 363: a follower missed rows if a newer backup was restored after an older one

**Partly fixed.**

**Showed.** An old dump was restored, and the follower took some windows that were closed again, under numbers of the present time. A newer dump then replaced it. Its later rows had lower numbers, and were never printed.

**Found by** a tester, a model.

**Cause.** A number from a database that is still catching up says nothing of the windows that it has yet to close.

**Fix and cost.** The second fix of [bug 182](bug-182-a-restore-moves-the-upgrades-adjustments.md): a follower whose number the older backup lacks is given nothing until that has caught up.

**What remains.** If the older backup has the follower's number, it looks like a biller that was down. Three ways were worked through, and none was built. Holding every follower during every catch-up hides closed rows in plain use. Printing all rows again for a lost number breaks what `--after-commit` has always meant. Numbering by the window's end gives no order to parts, and hides the changes of bug 182.

**Tests.** `TestP7AFollowerMissesNoRowIfANewerBackupIsRestoredAfterAnOlder` fails without the fix, and the tester's script passes. `TestP7AFollowerThatLostNothingMissesNoRowOfANewerBackup` shows what remains.
