# Commit numbers repeated after a restore

**How it showed.** After a restore or a failover that lost commits, a follower missed 19 of 51 rows, with exit 0.

**Found by.** The review of release 0.2.0.

**Cause.** The counter was in the database, and went back with it.

**Fix and cost.** A database cannot know what it has lost, so the number comes from outside. Before its first window, each pass raises the counter to the time in microseconds, which passes faster than commits are made. That is the earliest clock of the cells that answer in 2 s, or the biller's own if none does. Unresolved entries were numbered by shifting the commit's number, which would overflow, and are now counted in their window. A row that comes twice has the same window and tenant. It costs one request of each cell for each pass, and numbers of 51 bits. It rests on that clock having passed the last number that was lost.

**Tests.** `TestP7AFollowerOfCommitsMissesNoRowAfterARestore`, in which one cell's clock is far ahead, and `TestP10ADatabaseThatLosesOnlyPartsIsReportedAndFollowed`.
