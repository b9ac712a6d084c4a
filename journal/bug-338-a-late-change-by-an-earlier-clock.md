# Bug 338: a late change by a wrong clock that only an earlier tracker saw corrected the wrong renews

**Showed.** A resize was dated by a clock that was three days slow, and recorded after the daemon's restart. Its size went on every renew of the run, and 39.9 vCPU-s were billed as 64.3. A stop took no renews back.

**Found by** the author of the fix of bug 309, with a tester's fuzzer.

**Cause.** Only a history was looked up. A recorded change was placed by the clocks that its tracker had seen.

**Fix.** A change whose time no clock has shown since the tracker began is looked up before it is queued.

**Cost.** One lookup for each such change. It is still taken at its word if that fails, if there is no lookup, or if the journal's clock was unchecked at the tracker's start.

**Test.** `TestALateChangeByAWrongClockThatOnlyAnEarlierTrackerSawIsChargedFromItsOwnTime`.

**Still open.** `TestWithNoLookupALateStopByAnEarlierWrongClockIsChargedToItsOwnTime` shows the case with no lookup: 4.5 s are billed as 13.5. No test shows the other two. No fix has been tried.
