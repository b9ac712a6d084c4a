# A late resize was charged at the old size

**How it showed.** A resize was recorded several renews late, and 31.5 vCPU-s was billed as 15.5. Found by the review of release 0.2.0.

**Cause.** Every renew gives the size, and only the last that had overtaken the resize was repeated.

**Fix.** A sandbox keeps the times of its events, as up to 64 series at equal steps, and each one after the resize is said again with the new size. After a restart they are
worked out back from the listed event: to a saved change that is in step with it, or else for five minutes.

**Cost.** One more event for each renew that was overtaken.

The seeded test later showed that after a restart with a shorter lease, the resize and its repairs did not reach the next of the old renews. They now have the longer lease ("a late resize, and a shorter lease" in `TestATrackerTakesUpAHistory`).

**Tests.** "a resize that several renews overtake" and "the same, and a crash" in `TestATrackerSavesOnlyWhatRan`; `TestATrackerBillsWhatRanThroughAnyTrouble`.

**What failed.** Repairing only the renews that were confirmed: the seeded test found some that a failed append had saved. Those are now sent again before the resize.
Requiring a change in step also failed, after a restore or a new lease.
