# A cell that is destroyed with no archive cannot be dropped

**How it shows.** `tally --drop-cell` waits for the cell if a `--store` names it, and exits if none does. That database then bills no cell.

**Found by** the review of release 0.2.0, by a model, as a suspicion.

**Cause.** A drop needs the cell to show that its hosts have left, and that a checkpoint has all its events.

**Why it is open.** No fix was tried. The base checkpoint can be behind the closed windows, and the biller would read the cell again to pass them. It would also need a record of a whole cell's loss, which the database does not have. A new database with `--from` bills the other cells.

**Test.** `TestDroppingACellThatWasDestroyed` shows it.
