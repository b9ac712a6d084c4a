# Bug 5905: each refused commit left a staged copy of the bill

**Area.** biller

**Found by** a model that pushed the biller to its limits, on real processes.

**Showed.** Under a `lock_timeout`, a minute beside `CREATE INDEX` left 29 copies in `bill_pages`. They filled the disk, and bills never resumed.

**Cause.** Each try staged a new batch, and only a commit that succeeded deleted the others.

**Fix.** A commit that is tried again keeps its batch. Its pages are still counted in the commit, and staged afresh if a failover has lost any. Deleting the batch after each failure was rejected: the commit may still be under way, and dead rows would fill the disk as fast.

**Cost.** None. A retry is quicker.

**Test.** `TestBug5905ACommitThatIsTriedAgainStagesNothingMore`.
