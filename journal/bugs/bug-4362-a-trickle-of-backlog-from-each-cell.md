# Bug 4362: a trickle of backlog from each cell

**Area.** store

**Showed.** In `big-fleet`, closes went from 26 to 75 s during the return. Each of the eight cells went on landing about 65,000 events of backlog a second, which added a quarter to the biller's events.

**Cause.** The leader paces a passed host's backlog by what the biller has read. But it lets one entry through each half second whatever the biller says, so that a stuck biller cannot stop the watermark. An entry of backlog has up to 32,768 events. That is little for one cell and a biller with time to spare. It is too much for eight cells and a biller that live load keeps two thirds busy.

**Fix.** The biller gives the cells one allowance to share, and a cell lands nothing beyond its share but 1.25 times what its passed hosts make. A biller whose closing is stuck for two minutes lets go. See [journal 2220](../2220-helpings-and-turns.md). `big-fleet` was not rerun for this.

**Cost.** Behind a biller that is stuck, a backlog hardly moves for those two minutes.

**Tests.** `TestBug4362ABacklogWaitsForABillerThatHasLittleTimeToSpare` and `TestBug4362ManyCellsTakeTurnsWithASlowBiller`.
