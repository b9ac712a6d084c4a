# Bug 224: with a full list, a tracker billed a reboot's outage

**How it showed.** 17,500 sandboxes that ran 22 s were billed 38 s each. Found by a tester.

**Cause.** A listed sandbox's reap had no time, for the journal to date at the reboot. Other sandboxes' events pushed it out of the list first, and the reap was stamped on arrival.

**Fix.** The tracker gives the time, unless the list is complete and the journal may yet correct it. The wake is dated at the tracker's start, however long the reaps take. The fix of [bug 219](bug-219-crowded-catch-up-was-lost.md) ended the stray reaps at a further start. The journal now also remembers the ends of 100,000 that it has dropped (bug 166).

**Tests.** "a list that fills before a reboot's stop is saved" in `TestATrackerTakesUpAHistory`, and `TestATrackerBillsItsAbsences`.
