# Bug 408: a stop with no time billed the outage once a slow boot's clock was corrected

**Showed.** A machine outlives its agent, and boots an hour slow and cut off. Its daemon saves a renew from after the journal's last sign of life, with its true time. The wall clock is corrected, still cut off, and a stop with no time follows. The outage was billed, up to a lease, although the host reached the cell in that boot. With real processes, 9.0 s were billed as 21.3.

**Found by** a tester, which is a model.

**Cause.** As in [bug 389](bug-389-a-late-renew-after-a-slow-boot.md), the list takes the renew for one of this boot, so the stop is dated at its append. Its record said that it gave no time only if the append's own clock was slow, and the corrected one was not. A stop between two steps of the shift had the same fault.

**Fix.** That of bug 389, whose entry has the cost. Such a stop is marked whichever clock dates it, and the shift visits its record even if that clock was right.

**Tests.** `TestP9ALateRenewDatesAStopAfterASlowBootsClockIsCorrected`, `TestP9ALateRenewDatesAStopDuringTheShift` and `TestP9ALateRenewDatesAStopWhateverComesBetween`.
