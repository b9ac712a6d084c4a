# A host enrolled in a dropped cell

**How it showed.** Its events were confirmed, and never billed.

**Found by.** The review of release 0.2.0.

**Cause.** Dropping was recorded only in the billing database, so the cell knew nothing of it.

**Fix and cost.** The biller tells the cell before it commits the drop, and the cell agrees only while it has no host. From then on it refuses any hello that would enrol an epoch, so a returning disk keeps its events and says why. `DELETE /v1/cell/dropped` lets hosts in again. A biller also tells each cell that 0.2 dropped and that it still names. The log and the ledger each gain a field, so replicas are upgraded before billers.

**Tests.** `TestP7ADroppedCellRefusesNewHostsAndReturningDisks` and `TestADroppedCellIsToldSoAndEndsNoBillerThatOnceAddedIt`. The fleet page's test of a dropped cell that is used again now reopens the cell first.
