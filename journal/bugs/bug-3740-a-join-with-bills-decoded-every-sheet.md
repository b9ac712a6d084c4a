# Bug 3740: a join with view `bills` decoded every sheet

**Found by** a model that timed the same queries on a database of release 0.5.0 and on one with [packed pages](../1421-bills-are-packed-pages.md). No release had it.

**Shows.** A query that picked its window or its tenant by a join, or that had `ORDER BY window_start` and a `LIMIT`, decoded the whole history. View `adjustments` did the same. The rows were right.

**Cause.** Each view was a union of two joins, one for JSON and one for pages. PostgreSQL passes a constant into such a union, but neither a join's key nor an order.

**Fix.** The view is one join again, and the union is within each sheet. The two views of lines were unions in 0.5.0 too, and are unchanged.

One run each, on a busy machine, with 150 windows of 5,120 tenants on PostgreSQL 18:

| Query, ms | JSON | Pages, before | After |
| --- | --- | --- | --- |
| One window, by a join with `windows` | 10 | 1,498 | 14 |
| One tenant, by a join with a table of customers | 29 | 1,595 | 74 |
| The last three rows | 1 | 1,512 | 1 |
| One tenant, by its name | 30 | 18 | 16 |
| One day | 279 | 343 | 304 |
| All rows, joined with the customers | 1,213 | 1,386 | 1,821 |

**Test.** `TestBug3740AJoinOrALimitDecodesOnlyItsOwnSheets`.
