# Bug 2261: a copy of a billing database shares its original's position

**Found by** a model that read the journal of release 0.4.0.

**Shows.** A copy with the same path or names on another machine moves the same position in each cell. Retention can then pass the slower of the two, whose `tally` exits 1.

**Cause.** A database's owner cannot depend on its server, since a failover changes that.

**Still open.** A copy looks like a failover until both have gone on. Only the cell sees both, so it would have to keep a position for each line of commits.

**What failed.** The pin recorded the run of the database's server. A biller that started on another watched the position for 11 s, and took a new one if somebody still renewed it. That was undone, since it [took a failover for a copy](bug-2291-a-failover-left-a-position-behind.md). It also missed a copy that started while the original was stopped, or whose first `--store` was a dropped cell. Renewing only while the database answers was not tried: in a partition, the old primary still answers its biller.

**Test.** `TestBug2261ACopyOfADatabaseOnAnotherServerHasAPositionOfItsOwn` expects the failure.

**Ended** by [the witness](../1340-the-cells-witness-the-database.md): the slower copy takes a new owner. A copy under the same names loses its position while it is stopped. See `TestBug2261TheSlowerOfTwoRunningCopiesTakesAPositionOfItsOwn`.
