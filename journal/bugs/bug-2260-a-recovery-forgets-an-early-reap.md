# Bug 2260: a recovery forgot a reap in a row that closed early

**Found by** the model that fixed bug 2031.

**Shows.** Under `--by-tenant`, a tenant's row with a reap closed while another host was away. The cell and the reap's host were destroyed, and the recovered cell lacked the reap. The sandbox was then charged to the end of its lease. A second model showed the same after `--lost-cell`, if the biller was killed before its next save.

**Cause.** Only whole windows left a checkpoint, and a recovery dropped any later one.

**Fix.** An early row is committed with a saved state, and a recovery keeps the tenants that are ahead in it. See [entry 622](../622-early-rows-keep-what-they-read.md), which has the cost.

**Test.** `TestBug2260AReapInARowThatClosedEarlyOutlivesItsCell`, and the seeded `TestBug2260LaterBillsNeedNothingOfTheCellsEarlyRows`.
