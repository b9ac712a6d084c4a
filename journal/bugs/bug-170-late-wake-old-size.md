# Bug 170: a late wake was charged at the old size

**How it showed.** A hibernate and a wake with a new size were recorded just after a renew. 85.8 vCPU-s was billed as 151.7. Found by a tester.

**Cause.** The tracker forgot a stopped sandbox, and with it the renews that a later size must repair.

**Fix.** One that has an event later than its stop is kept for five minutes.

**Tests.** "a wake that a renew overtakes" in `TestATrackerTakesUpAHistory`, and `TestATrackerBillsWhatRanThroughHardStarts`.
