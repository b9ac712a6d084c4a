# Bug 5066: a restore of a close that no cell heard of records no setback

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** The cell went down while a window waited for its commit. The database was then restored to just before that commit. The window closed again with the same amount, and no setback.

**Cause.** A biller told the cells of a close only after the commit.

**Fix.** It also tells them of a commit that it has begun, without waiting for that. If the cell's leader has changed since, and the database lacks the window at its next start, the biller records an `unproven` setback.

**Cost.** A field in the cell's record, at level 4, and at most one more small entry for each close. A biller that dies during a commit gets an unproven setback if the cell also changes its leader before it is back.

**Rejected.** Doubting every commit that was begun and not heard of. That restore leaves the same database as a crash before the commit. So each such crash would have `deliver` list `not_compared` for nothing.

**What is left.** The restore goes unnoticed if the biller died or was cut off while the leader stayed, or if the cell went down in the 50 ms before it was told. Only a close that waits for its [claim](../2130-ids-without-claims.md) could end the second.

**Test.** `TestBug5066ARestoreOfACloseThatACellWasDownForIsAnUnprovenSetback`, `TestBug5066ACommitIsInDoubtOnlyIfTheLeaderHasChangedSinceItBegan`. `TestBug5066ARestoreOfACloseThatNoCellHeardOfIsASetback` shows what is left, and is expected to fail.
