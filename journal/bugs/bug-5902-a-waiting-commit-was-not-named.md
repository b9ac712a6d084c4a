# Bug 5902: the log did not say what a commit was waiting for

**Area.** biller

**Found by** a model that pushed the biller to its limits, on real processes.

**Showed.** While a lock held up a commit, the log had one `context deadline exceeded` after a minute, and then nothing for two hours.

**Cause.** Only the first failure was logged, and those from the seventh on. That suits quick failures, but each timeout doubles. Nothing asked the server for the cause.

**Fix.** Each timeout is logged. The biller also looks in `pg_stat_activity` for its role's requests that have waited 10 s for a lock or a synchronous standby. It names the wait and its holders, once a minute.

**Cost.** One small query every 10 s.

**Test.** `TestBug5902TheLogNamesWhatACommitWaitsFor`.
