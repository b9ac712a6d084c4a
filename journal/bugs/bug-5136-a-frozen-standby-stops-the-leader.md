# Bug 5136: a frozen standby stopped the leader on SQLite

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A standby was frozen just as a host with `--ack landed` was dropped. The leader closed nothing for the 30 s that it was watched.

**Cause.** Every biller stored drops and losses as it read of them, so a standby could freeze with SQLite's one lock.

**Fix.** A standby gathers them, and stores them when it takes over, before its first checkpoint.

**What is left.** A biller still writes as it starts, before it knows that it will stand by, and when a cell shows that the database has gone back. That is part of [bug 2262](bug-2262-a-frozen-biller-keeps-sqlites-lock.md).

**Test.** `TestBug5136AStandbyStoresDropsAndLossesOnlyOnceItTakesOver`.
