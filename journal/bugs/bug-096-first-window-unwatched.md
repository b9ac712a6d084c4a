# A new database that could not take its first window looked healthy

**How it showed.** With the file locked before the first close, the fleet page said "Keeping up", and `/readyz` gave 200.

**Found by** the review of release 0.2.0, by a model.

**Cause.** The next window was worked out from the last that was closed, so with none, nothing was ever due.

**Fix and cost.** The folding stage tells the monitor which window comes first, taking `--from` into account, and the page uses the monitor's wait. No cost.

**Test.** `TestANewDatabaseThatCannotTakeItsFirstWindowIsNotHealthy`, in Chromium.
