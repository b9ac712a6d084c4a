# Bug 1051: `bills --follow` gave up at its start

**Shows.** The black-box check's scenario `consumers-storm`, seed 52419. PostgreSQL crashed just as the command started, and the command exited 1 with `unexpected EOF`. No row was lost.

**Cause.** The command waited out failures only once it had opened the database.

**Fix.** Like `tally`, it now waits once it has reached a server. The check now allows an exit only if the first dial fails.

**Test.** `TestBug1051BillsFollowWaitsOutADatabaseThatFailsAtItsStart`.
