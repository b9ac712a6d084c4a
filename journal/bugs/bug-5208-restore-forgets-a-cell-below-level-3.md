# Bug 5208: below level 3, a restore can forget a cell

**Area.** biller

**Found by.** A model that read the manual and the journal of 0.6.0.

**Showed.** A database is restored from before `--add-cell`, and started without that cell's `--store`. It records a setback, and closes windows without the cell. This was reasoned, and not run on real processes.

**Cause.** A cell below level 3 has no record of a database but its position, which lists no cells.

**Open.** No fix was built, since such a cell's log may hold nothing new. `cell upgrade` ends it.

**Test.** `TestBug5208ACellBelowLevel3ShowsThatARestoreHasForgottenAnother` is expected to fail.
