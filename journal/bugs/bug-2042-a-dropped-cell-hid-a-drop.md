# Bug 2042: `--drop-cell` left a host's drop off the bill

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** A cell's last host was dropped, or was declared lost in a window's last seconds. The cell's manifest listed that, and the bill did not.

**Cause.** The cell was let go once the moment of a declaration was billed. Drops did not count, nor did the ten seconds by which a loss outlasts its declaration.

**Fix.** Drops count too. The biller also asks the cell for the manifest of the first open window, and waits while that lists anything.

**Cost.** Dropping such a cell can take a window longer.

**Test.** `TestBug2042ACellIsDroppedOnlyAfterTheWindowsThatItsLossesAndDropsTouch`.
