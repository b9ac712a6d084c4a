# Bug 3180: `--lost-cell` gave up a live cell whose `--store` was left out

**Showed.** The cell was dropped for good, and its later usage was on no bill.

**Cause.** Only a cell that answered was refused, and nobody asked this one.

**Fix.** The flag needs the cell's `--store`, which must stay silent for 5 s.

**Test.** `TestBug2285ACellCanBeLostWhileItIsStillToBeAdded`.
