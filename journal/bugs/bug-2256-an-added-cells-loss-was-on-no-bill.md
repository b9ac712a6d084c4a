# Bug 2256: an added cell's loss was on no bill

**Found by** a model that tested this work from outside.

**Shows.** A new cell's host was declared lost before the cell was added. The windows of that loss were closed, and none named it.

**Cause.** `--add-cell` looked only for events in closed windows.

**Fix.** It refuses a cell with a loss in one too.

**Cost.** Such a cell needs a database of its own.

**Test.** `TestBug2256ACellWithALossInAClosedWindowCannotBeAdded`.
