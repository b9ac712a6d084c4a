# Bug 6062: a standby threw its pass away at a new database's first checkpoint

**Area.** biller

**Found by** a model-run `fleet-return` on 64 machines.

**Showed.** By waiting, the watermark stood still from the start. As the return began, one of the two billers read everything again.

**Cause.** Two. A new database has no commit, so both billers took themselves to lead, and the first checkpoint overtook one. And a standby that had loaded no checkpoint could follow none.

**Fix.** A biller that finds a new database makes an empty commit at once. A standby goes on if its own first checkpoint and the leader's have both read the same lives of the cells from their very start. If retention had dropped events, it still loads the leader's.

**Cost.** One empty commit in a database's life. A standby reports no closed window until it has billed its own first slice. Two billers that start together on a database in use still both read as leaders until one commits. An empty commit there would let a cold biller overtake a warm one.

**Test.** `TestBug6062AStandbyKeepsItsPassAtANewDatabasesFirstCheckpoint`.
