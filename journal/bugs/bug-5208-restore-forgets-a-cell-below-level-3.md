# Bug 5208: below level 3, a restore can forget a cell

**Area.** biller

**Found by.** A model that read the manual and the journal of 0.6.0.

**Showed.** A database is restored from before `--add-cell`, and started without that cell's `--store`. It records a setback, and closes windows without the cell.

**Cause.** A cell below level 3 has no record of a database but its position, which lists no cells.

**Fix.** `--add-cell` is refused until the database's cells are at level 3, and names `cell upgrade`. Only release 0.5.0 needs a lower level, and it no longer runs beside this one.

**Cost.** A fleet at level 2 must upgrade its cells before it adds one.

**Open** for a cell that an earlier release added below level 3, and for `--new-db` with a `--store` left out. The remaining cell then holds one position, just as if the other had never been billed. `cell upgrade` ends both. Refusing to bill such cells at all would too, but stored data of older releases would then not open without a step that cannot be undone.

**Tried.** `f1a8c356` put the number of cells in the owner of the database's position, and a database with fewer exited. That refused the plain case on real cells of level 2. It was undone, since a model then found these on real processes:

| Reported as | What happened |
| --- | --- |
| 5850 | If the forgotten cell is gone, the error's remedy deletes the only record of how far the database had closed. A closed row then changed with no setback. Record the setback before refusing. |
| 5851 | A database had moved, and its old position was deleted. A trial copy at the old path then added a cell, and the sound database was refused. |
| 5852 | A cell was still forgotten by `--new-db` with a `--store` left out, and by an old file at the path from which the database had moved. |

**Test.** `TestBug5208ACellBelowLevel3ShowsThatARestoreHasForgottenAnother` is expected to fail. `TestBug5208ACellIsAddedOnlyOnceTheOthersCanRememberIt` shows the fix.
