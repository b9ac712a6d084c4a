# Bug 2291: a failover of PostgreSQL left a position behind

**Found by** a model that tested failovers on real processes. It was never released.

**Showed.** A biller started on the promoted server over 11 s before the old one was stopped. The old position stayed, so the cell filled and no window closed.

**Cause.** A fix for [bug 2261](bug-2261-a-copy-shares-its-originals-position.md) took the promoted server for a copy, because the old biller still renewed its position.

**Fix.** That fix is undone, and bug 2261 is open again. It needs a copy that runs, and it ends in a refusal. This one needed only a failover, and stopped the cell.

**Area.** biller
