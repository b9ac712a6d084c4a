# Bug 327: in SQLite, a long list of tenants is slow (open)

**Shows.** `SELECT * FROM bills WHERE tenant IN (SELECT …)` with 8,000 tenants of one short window has no answer in 10 CPU-s. A join gives the same rows in 0.08.

**Found by** a tester, a model, in the fix of [bug 289](bug-289-a-quadratic-view.md).

**Cause.** SQLite takes the list for a short one, and reads a sheet once for each listed tenant.

**Why it is open.** No answer is wrong. That plan is the right one for a few tenants, and a view cannot choose by the list's length. A fix would need an index of each sheet's lines, which was not tried.

**Test.** `TestALongListOfTenantsReadsASheetOnlyOnce`, which is expected to fail.
