# Bug 2293: `--lost-cell` waited for a cell that was dropped long ago

**Found by** a model that tested upgrades on real processes. It was never released.

**Showed.** Release 0.4.0 had dropped one cell. `--lost-cell` for another then hung while that one's `store` line stayed.

**Cause.** The dropped cell has no recorded address, so any silent source could be that cell, resumed.

**Fix.** A source at another silent cell's recorded address is not taken for it.

**Test.** `TestBug2293ALostCellsAddressDoesNotPassForACellWithNone`.

**Area.** biller
