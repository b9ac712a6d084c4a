# Bug 5128: one cell's outage stopped every rescue

**Area.** operating

**Found by** a model that ran one rescuer for two cells. Release 0.6.0 has this bug.

**Showed.** With 101 hosts of one cell away, a dead host of another cell was never adopted.

**Cause.** `--max-away` was held against the sum of all the cells.

**Fix.** A cell that is over the limit by itself is set aside, and the limit is held against the sum of the others. A limit for each cell alone was rejected: a fault of the network that takes 90 hosts from each of ten cells would then reboot 900.

**Cost.** While other cells are watched, the wait of a cell that was set aside begins again.

**Test.** `TestBug5128OneCellsOutageLeavesTheOtherCellsToBeRescued`
