# Bug 2275: a standby with a mistyped `--db` begins a second database

**Found by** the model that fixed [bug 2250](bug-2250-a-mistyped-db-billed-everything-again.md).

**Shows.** Beside a running biller, a `tally` with a wrong `--db` logs a warning, makes that database and bills every retained window into it. The first database is untouched, but it has no standby.

**Cause.** A trial or a second team's database gives the same command, and the cell sees the same requests.

**Still open.** Asking for `--new-db` here too would end it. But release 0.4.0 documents a second database beside the first, and several checks of earlier bugs compare two such databases. Each of those would stop.

**Test.** `TestBug2275AStandbyWithAMistypedDatabaseIsRefused` expects the failure.

**Ended** by [the witness](../1340-the-cells-witness-the-database.md). A second database needs `--second-db`. See `TestBug2250And2275ANewDatabaseNeedsToBeMeant`.
