# Bug 5123: a recovery with bills at the cutoff stops a sound database

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** A waiting database exited 1 for billed events that the cell lacked, though it had them all. The window also had another host's loss.

**Cause.** Any other digest was taken for missing events. A window that is billed at the cutoff grows afterwards.

**Fix.** The cell also compares the bills' names with what has landed. If it lacks none but those that a live epoch may yet send, a digest proves nothing.

**Cost.** One pass over the cell's epochs for each resealed window with a loss.

**What is left.** Names do not say which window they belong to. If the cell does lack some billed event, a grown window with a loss is still refused.

**Test.** `TestBug5123TheCellSaysWhetherItLacksBilledEvents`, `TestBug5123AnotherDigestIsNoLossIfAllThatWasBilledHasLanded`.
