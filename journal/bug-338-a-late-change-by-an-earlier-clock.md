# Bug 338: a late change by a wrong clock that only an earlier tracker saw corrected the wrong renews

**Showed.** A resize was dated by a clock that was three days slow, and recorded after the daemon's restart. Its size went on every renew of the run, and 39.9 vCPU-s were billed as 64.3. A stop took no renews back.

**Found by** the author of the fix of bug 309, with a tester's fuzzer.

**Cause.** Only a history was looked up. A recorded change was placed by the clocks that its tracker had seen.

**Fix.** A change whose time no clock has shown since the tracker began is looked up before it is queued.

That first fix took the change at its word if the lookup failed, if there was none, or if the journal's clock was unchecked at the tracker's start. With no lookup, 4.5 s were billed as 13.5.

**Second fix.** The sender makes the lookup when the change's turn comes, and retries it. Its reply names the journal's clock, so the tracker can use it while that is unchecked, and after it is checked. With no lookup, a stop that the journal has moved is followed by a look at the list, which has its true time.

**Cost.** One lookup for each such change, in batches, and its sandbox's queue waits for it.

**Still open** for a resize with no lookup, since nothing else gives its true time. `TestWithNoLookupALateResizeByAnEarlierWrongClockIsChargedFromItsOwnTime` shows it.

**Tests.** `TestALateChangeByAWrongClockThatOnlyAnEarlierTrackerSawIsChargedFromItsOwnTime`, `TestWithNoLookupALateStopByAnEarlierWrongClockIsChargedToItsOwnTime`, `TestALateChangeWaitsForALookupThatFails` and `TestATrackerBillsChangesThatItHearsOfAfterAReboot`.
