# Bug 318: with no lookup, a restart billed the pause before a wake of another size

**Showed.** On an agent of 0.2.0, or a `Recorder` with no `Lookup`, 4.4 s were billed as 13.4. Release 0.2.0 billed this right.

**Found by** a tester.

**Cause.** Each change of the history was taken to be new. An early one's size differed from the listed size, which looked like a crash before a resize's repairs.

**Fix.** Nothing is saved for a change that the list allows to be saved already, until its own append shows that it is new. What should have gone before it then follows, with the renews that it takes back. A change that the list shows to be new needs no such step.

**Cost.** A second append of such a change. An agent of 0.2.0 does not list `overtaken`, so bug 284 remains with one, and it takes the renews that follow a stop for a run until the next take.

**Tests.** `TestATrackerWithNoLookupBillsChangesThatItHearsOfLate`, whose seeds all failed, and `TestWithNoLookupALateStopIsMadeGoodThoughATrackerIsKilled`.

**Area.** trackers
