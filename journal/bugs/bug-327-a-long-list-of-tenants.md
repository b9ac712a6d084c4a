# Bug 327: in SQLite, a long list of tenants was slow (a limit)

**Partly fixed.**

**Showed.** `SELECT * FROM bills WHERE tenant IN (SELECT …)` with 8,000 tenants of one short window had no answer in 10 CPU-s. A join gave the same rows in 0.08.

**Found by** a tester, a model, in the fix of [bug 289](bug-289-a-quadratic-view.md).

**Cause.** SQLite takes the list for a short one, and reads a sheet once for each listed tenant. With short windows a sheet had up to 16,384 tenants.

**Fix.** In SQLite a sheet has at most 256, so the query's time is linear in its rows. The tester's script takes 1.1 CPU-s.

**Cost.** More sheets in a commit, if windows are under 450 s. These are single runs on a busy machine. The commit has 20,000 rows, of random tenants among a million.

| Tenants on a sheet | The query | A commit |
| --- | --- | --- |
| 16,384 | over 10 s | 14 ms |
| 1,024 | 4.7 s | 24 ms |
| 256 | 1.0 s | 55 ms |
| 64 | 0.4 s | 139 ms |

**What remains.** A tenant is on one sheet for good, so those that release 0.2 has dealt to large sheets stay there. Dealing them again would rewrite every row in the upgrade's transaction, and change each row's `line`. Making SQLite scan all sheets for any subquery was set aside too, as a list of two tenants would then read the whole database.

**Tests.** `TestALongListOfTenantsReadsFewLinesForEach` fails without the fix. It replaces a test that asked for another plan. `TestALongListOfTenantsReadsFewLinesOfTheSheetsOfRelease02` shows what remains.

## In 0.4.0

What remains is a stated limit: no row is wrong, and a join is quick. `TestAListOfTenantsOnTheSheetsOfRelease02GetsItsRowsAndAJoinIsQuick` checks both, in place of the test that showed the slow plan.
