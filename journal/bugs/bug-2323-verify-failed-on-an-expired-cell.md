# Bug 2323: `archive verify` failed for good once all of a cell's windows had expired

**Found by** a model that tested the fix of bug 2080 from outside.

**Showed.** A cell was shut down, and a lifecycle rule later deleted its last window. `verify` with no `--since` called the windows missing.

**Cause.** Only windows before a remaining one were taken for expired.

**Fix.** If none is left and the last ended over a day ago, that is a note too. No lifecycle rule deletes younger ones.

**Cost.** An old cell whose windows were all deleted by mistake needs `--since` to show that.

**Test.** `TestAllOfACellsWindowsPassForExpiredOnlyIfTheyAreOldAndNotAskedFor`.
