# Bug 376: after a return to 0.2 with an older backup, a follower missed rows

**Open.**

**Showed.** The biller was put back to 0.2 with a backup from before the follower's last poll. By its next poll, 0.2 had passed its number again. It charged 34 of 56 events, and was never refused.

**Found by** a tester, a model, in the fix of bug 331.

**Cause.** Bug 57, in release 0.2, which numbers its commits one by one.

**Why it stays.** Take a follower that polled the lost commit N, and one that polled the restored database's commit N. Each sends N to the same database, and they lack different rows. If it took N from 0.2's `bills` or from SQL, no fix is possible. That was first claimed of every follower, and a second reader showed otherwise: this release's `bills` could print another number for 0.2's rows, such as the window's `closed_at`. That changes the numbers of stored rows, and has not been tried. Refusing a number that no row has would catch only the runs in which the two commits differ in having rows.

**What changed.** The manual says to start followers from 0 after 0.2 has run on a backup, and the first kind is under "What is not promised".

**Test.** `TestP9AFollowerIsToldOfANumberThatAnEarlierReleaseGaveOutTwice` is expected to fail.
