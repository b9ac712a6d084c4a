# Bug 2277: after a recovery, a window's counts can lack the tenants that closed early

**Found by** a model that tested the fix of bug 2260 from outside. That fix caused it.

**Shows.** Release 0.4.0, or a biller without `--by-tenant`, bills part of a window. Some tenants then close it early, and the cell is recovered. The window's `lapsed`, `ignored` and `unsized` lack those tenants' share of that part. Every amount is right.

**Cause.** Those billers do not keep the counts by tenant, so [the graft](../622-early-rows-keep-what-they-read.md) cannot take them along.

**Still open.** Counting by tenant always would slow every fleet with unsized sandboxes, and would not mend the upgrade. The fix of bug 2260 stays, since that one charged wrongly.

**Tried, and taken out.** Every biller was made to count by tenant, and the test then passed. `BenchmarkHourEnd/million-sqlite` was changed to count each sandbox as unsized whenever a slice bills it. Its close then took 2.3 and 2.9 s, against 0.4 s, on three cores of a shared machine. With the 500,000 sandboxes of `BenchmarkFleet/shortest`, all unsized, no cost showed. That is too much under default settings, for counts that change no amount. Counts that an earlier release has saved as one sum cannot be divided in any case.

**Not tried.** A biller that is first given `--by-tenant` could bill the open window again from its base.

**Test.** `TestBug2277ARecoveryKeepsTheCountsFromBeforeClosingByTenant` expects the failure.
