# Bug 2277: after a recovery, a window's counts can lack the tenants that closed early

**Found by** a model that tested the fix of bug 2260 from outside. That fix caused it.

**Shows.** Release 0.4.0, or a biller without `--by-tenant`, bills part of a window. Some tenants then close it early, and the cell is recovered. The window's `lapsed`, `ignored` and `unsized` lack those tenants' share of that part. Every amount is right.

**Cause.** Those billers do not keep the counts by tenant, so [the graft](../622-early-rows-keep-what-they-read.md) cannot take them along.

**Still open.** Counting by tenant always would slow every fleet with unsized sandboxes, and would not mend the upgrade. The fix of bug 2260 stays, since that one charged wrongly.

**Test.** `TestBug2277ARecoveryKeepsTheCountsFromBeforeClosingByTenant` expects the failure.
