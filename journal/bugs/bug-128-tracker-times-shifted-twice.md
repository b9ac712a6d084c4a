# Bug 128: a tracker's true times were corrected again

**How it showed.** A daemon restarted while its wall clock had been 20 s off for a while. 46.3 s was billed as 56.3, and 10 s as 30. Found by a tester.

**Cause.** The tracker dated missed renews by the journal's clock. The journal took any time that the wall clock had shown for a reading of that, and corrected it.

**Fix.** A *backfill* is an append whose times are by the journal's clock. The tracker uses it for all that it dates before its own start, and hosts.md tells other daemons to.

**Cost.** A backfill waits for no grant.

**Tests.** `TestATrackerBillsWhatRanThroughHardStarts`.

**What failed.** Dating them by the wall clock cannot work. A slow clock has no reading for a moment before it stepped.
