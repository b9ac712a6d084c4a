# Bug 2262: a frozen biller keeps SQLite's lock

**Found by** a model that read the journal of release 0.4.0.

**Shows.** A biller that freezes while it writes to SQLite blocks its standby, which logs `database is locked`.

**Cause.** Only the end of the process frees that lock.

**Still open.** A standby could only kill the other process, which may be in another container or stopped on purpose.

**An attempt that failed.** A standby can escape the lock by copying the database and renaming the copy over it. That was tried by itself, with SQLite's own library and a writer that was stopped in a transaction. The standby could then commit. But the writer thawed and committed too, into the file that had lost its name. A reader that had the database open saw that commit, and never any of the standby's. So every open client, such as an invoicing job, would get old bills with no error. That is worse than waiting, and was not built into the biller.

**Test.** `TestBug2262AStandbyTakesOverFromABillerThatFrozeInACommitToSQLite` expects the failure.

Refusing the standby was [rejected](../1340-the-cells-witness-the-database.md).
