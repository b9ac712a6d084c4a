# Commit numbers repeated after a restore

**How it showed.** After a restore or a failover that lost commits, a follower missed 19 of 51 rows, with exit 0.

**Found by.** The review of release 0.2.0.

**Cause.** The counter was in the database, and went back with it.

**Fix and cost.** A database cannot know what it has lost, so the number comes from outside. Before a commit of rows, and at most once a second, the biller raises the counter to the time in microseconds, which passes faster than commits are made. That is the earliest of the cells' clocks. A pass's first commit makes do with those that answer in 2 s, or the biller's own if none does. Unresolved entries were numbered by shifting the commit's number, which would overflow, and are now counted in their window. A row that comes twice has the same window and tenant. It costs one request of each cell before a close, and numbers of 51 bits. It rests on that clock having passed the last number that was lost, and on no whole failover falling between that reading and the start of the transaction.

**Tests.** `TestP7AFollowerOfCommitsMissesNoRowAfterARestore`, in which one cell's clock is far ahead, and `TestP10ADatabaseThatLosesOnlyPartsIsReportedAndFollowed`.

**What failed.** The first fix read the clock once for each pass. A reread found that a failover can lose all that a standby did while the first biller was frozen. That one then went on from its own low numbers, and the follower never got another row. `TestP7AFollowerOfCommitsMissesNoRowOfABillerThatNeverSawItsRival` shows it.
