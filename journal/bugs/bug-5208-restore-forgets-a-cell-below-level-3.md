# Bug 5208: below level 3, a restore can forget a cell

**Area.** biller

**Found by.** A model that read the manual and the journal of 0.6.0.

**Showed.** A database is restored from before `--add-cell`, and started without that cell's `--store`. It records a setback, and closes windows without the cell. This was reasoned, and not run on real processes.

**Cause.** A cell below level 3 has no record of a database but its position, which lists no cells.

**Fix.** Such a cell's log may hold nothing new, but it keeps each position's owner, which is free text after the dot. A database of several cells now takes an owner that has their number. One that finds a higher number than its own exits before it closes a window, and says to add the other cells.

**Cost.** One change of owner, at the first start on such cells and after each `--add-cell`.

**Left.** The refusal cannot name the cell, and a forgotten cell that is also destroyed gets no listed loss. Nothing shows a cell that only 0.6.0 had billed, if the restore comes before any start of 0.7.0.

**Rejected.** Refusing every setback on such a cell would stop sound databases. The first test of this bug asked for that, since its position had no evidence of a second cell.

**Test.** `TestBug5208…` in `internal/biller`, with stand-ins for the cells.
