# Bug 5941: a second recovery forgot the cuts that the first had lost

**Area.** store

**Found by** a model that tested the fix of [bug 5011](bug-5011-rebuilt-database-moves-late-meters.md) on real processes. Release 0.6.0 has that bug itself.

**Showed.** A cell at the cutoff was recovered twice before its biller had closed a window. A new or restored database was then not refused, and a follower was charged 201 tokens for 101.

**Cause.** The cell knew only the last recovery's bills. The database learns of a recovery at its next close, so it vouched for the second as if it were the first.

**Fix.** Each new life keeps the lost cuts of the recoveries before it, and the biller checks them all. One that had no bills and was never confirmed is left out, since its cutoff never moved.

**Cost.** 20 bytes of the checkpoint for each recovery. A replica of release 0.6.0 does not keep them.

**Test.** `TestBug5941ACellRemembersTheCutsThatAnEarlierRecoveryLost`, with a planted bug.
