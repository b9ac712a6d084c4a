# Bug 2261: a copy of a billing database shares its original's position

**Found by** a model that read the journal of release 0.4.0.

**Shows.** A copy with the same path or names on another machine moves the same position in each cell. Retention can then pass the slower of the two, whose `tally` exits 1.

**Cause.** A database's owner cannot depend on its server, since a failover changes that.

**Still open.** A copy looks like a failover until both have gone on. Only the cell sees both, so it would have to keep a position for each line of commits.

**Test.** `TestBug2261ACopyOfADatabaseOnAnotherServerHasAPositionOfItsOwn` expects the failure.
