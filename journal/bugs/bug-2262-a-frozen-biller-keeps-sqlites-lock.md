# Bug 2262: a frozen biller keeps SQLite's lock

**Found by** a model that read the journal of release 0.4.0.

**Shows.** A biller that freezes while it writes to SQLite blocks its standby, which logs `database is locked`.

**Cause.** Only the end of the process frees that lock.

**Still open.** A standby could only kill the other process, which may be in another container or stopped on purpose.

**Test.** `TestBug2262AStandbyTakesOverFromABillerThatFrozeInACommitToSQLite` expects the failure.

Refusing the standby was [rejected](../1340-the-cells-witness-the-database.md).
