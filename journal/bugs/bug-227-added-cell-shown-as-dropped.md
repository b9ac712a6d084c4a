# The fleet page could show a silent, added cell as dropped

**How it showed.** Only in a test of the page's reply, and not with real processes.

**Found by.** A tester, which is a model, suspected it from the code.

**Cause.** The page took every cell that had never answered it for a dropped one, once the billed ones had answered. Its copy of the database's cells can be seconds old, and so lack one that was just added.

**Fix.** It does so only if that copy has every cell of `--add-cell`, and no more are silent than there are dropped cells that have not answered.

**Cost.** None. A standby with no `--add-cell` can still mistake it for those seconds, if a dropped cell is no longer named.

**Tests.** `TestASilentCellIsShownAsDroppedOnlyIfItCanBeNoOther`.

**Area.** biller
