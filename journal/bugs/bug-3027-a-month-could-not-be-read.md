# Bug 3027: one tenant's month took 28 s, and got 503

**Found by** a model that used release 0.5.0 as a billing team would, with 744 windows of 20,000 tenants on PostgreSQL.

**Shows.** `bills --tenant T --lines` took 28 s for a month, and `/v1/usage` gave up after 20 s.

**Cause.** Each window's lines took a query of their own, and all that they shared a piece with was decoded.

**Fix.** `bills --sum` and `/v1/usage` read a month in a few queries, and mostly from [subtotals](../1800-summing-a-month.md). `bills --tenant T --lines` fetches the first piece of 128 rows or adjustments in one query. Only a row with over 1,000 lines makes more.

**Test.** `TestSumsEqualWhatWasWritten` checks the sums, and `BenchmarkMonth` times them. `TestBug3027OneTenantsLinesTakeFewRoundTrips` counts the listing's queries.
