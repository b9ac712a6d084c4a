# Bug 408: a stop with no time bills the outage once a slow boot's clock is corrected (open)

**Shows.** A machine outlives its agent, and boots an hour slow and cut off. Its daemon saves a renew from after the journal's last sign of life, with its true time. The wall clock is corrected, still cut off, and a stop with no time follows. The outage is billed, up to a lease, although the host reaches the cell in that boot. With real processes, 9.0 s were billed as 21.3. The bill is right with no correction, or with the stop before it.

**Found by** a tester, which is a model.

**Cause**, by reading. As in [bug 389](bug-389-a-late-renew-after-a-slow-boot.md), the list takes the renew for one of this boot, so the stop is dated at its append. `markUndated` marks such a stop only if the append's own spell is slow. The corrected clock's is not, so `redateStop` does not know that the stop gave no time.

**Why it stays open.** It was found after the release's code was frozen, and no fix was tried. `markUndated` might ask whether any pending spell of the boot is slow. The shift would then have to visit the corrected spell's records, though it hardly moves them.

**Test.** `TestP9ALateRenewDatesAStopAfterASlowBootsClockIsCorrected` is an expected failure.
