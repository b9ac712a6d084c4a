# Bug 6064: `bills --explain` was refused after a return

**Area.** biller

**Found by** a model that ran returns at the cutoff on real processes, with `--memory 256MiB`.

**Showed.** It waited 10 s, and said that the biller had saved stays only up to the return's last window.

**Cause.** It reads the saved state, and the next save is timed by the size of the last. A state of over 1 MB is saved less often than every 10 s, so any large fleet was refused for its latest windows.

**Fix.** It waits for as long as a biller runs, up to ten minutes, and says so after 10 s. Timing the next save by the shrunken state was rejected: the ledger's size is not known beforehand, and it would not help a fleet that stays large.

**Cost.** An answer can take four minutes. A role that may not read table `running_billers` is refused as before.

**Test.** `TestBug6064ExplainWaitsForASaveAsLongAsABillerRuns`.
