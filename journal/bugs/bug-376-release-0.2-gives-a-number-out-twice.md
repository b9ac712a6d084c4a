# Bug 376: after a return to 0.2 with an older backup, a follower missed rows (no longer supported)

**Partly fixed.**

**Showed.** The biller was put back to 0.2 with a backup from before the follower's last poll. By its next poll, 0.2 had passed its number again. It charged 34 of 56 events, and was never refused.

**Found by** a tester, a model, in the fix of bug 331.

**Cause.** Bug 57, in release 0.2, which numbers its commits one by one.

**Fix and cost.** In format 3, `bills` now refuses any number that no row has, as it does after the upgrade. It used to refuse only one above the last commit. That catches the runs in which 0.2 has given the number to a commit with no rows: two of four runs of the tester's script. A number that was made up is refused too.

**What remains.** Both commits have rows. Take a follower that polled the lost commit N, and one that polled the restored database's commit N. Each sends N to the same database, and they lack different rows. Release 0.2 writes that database and `bills` only reads it, so nothing more can be recorded there. If the follower took N from 0.2's `bills` or from SQL, no fix is possible. That was first claimed of every follower, and a second reader showed otherwise: this release's `bills` could print another number for 0.2's rows.

**Why that was not built.** To tell the two apart, the number must be one that neither history has stored, such as N with a hash of its commit below it. A follower that took it to 0.2's `bills`, or to the view, would be given no row ever again. That was run with 0.2's binary, which prints nothing and gives no error. Going back to that binary needs no restore, so the new fault would be wider than this one. A row of a database that is billed by tenant would also have two numbers, since `bills` must print it as 0.2 did. The trick of [bug 363](bug-363-a-newer-backup-after-an-older.md) needs room between the numbers, and these have none.

**What changed besides.** The manual says to start followers from 0 after 0.2 has run on a backup, and the first kind of follower is under "What is not promised".

**Tests.** `TestP9AFollowerIsToldOfANumberOfAnEarlierReleaseThatNoRowHas` fails without the fix. `TestP9AFollowerIsToldOfANumberThatAnEarlierReleaseGaveOutTwice` shows what remains.

## In 0.4.0

Release 0.2 writes the numbers, so no later release can help, and a return to it is no longer supported. The queries that looked for a follower's number among the rows of formats 2 and 3 are deleted, with the two tests above. A restored backup of those formats still refuses a number beyond its last commit, which `TestP9AFollowerIsToldOfABackupThatHasYetToBeUpgraded` checks.
