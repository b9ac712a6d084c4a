# Bug 289: in SQLite, plain queries of `bills` hung

**Showed.** `SELECT * FROM bills` gave no answer in 10 CPU-s for 8,000 rows of one short window.

**Found by** a tester, a model.

**Cause.** SQLite built an index of its own on the tenants' sheets, and then read each sheet once for every tenant on it. The test of the plan looked only at its first step.

**Fix.** The view rules out an index on that column. The upgrade to format 4 creates the view again. The query now takes 0.06 CPU-s.

**Cost.** None was seen.

**Test.** `TestTheViewFindsEachLinesTenantByName` fails without the fix. Nothing else was tried.
