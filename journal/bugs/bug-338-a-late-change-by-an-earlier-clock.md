# Bug 338: a late change by a wrong clock that only an earlier tracker saw corrected the wrong renews

**Showed.** A resize was dated by a clock that was three days slow, and recorded after the daemon's restart. Its size went on every renew of the run, and 39.9 vCPU-s were billed as 64.3. A stop took no renews back.

**Found by** the author of the fix of bug 309, with a tester's fuzzer.

**Cause.** Only a history was looked up. A recorded change was placed by the clocks that its tracker had seen.

**Fix.** A change whose time no clock has shown since the tracker began is looked up before it is queued.

That first fix took the change at its word if the lookup failed, if there was none, or if the journal's clock was unchecked at the tracker's start. With no lookup, 4.5 s were billed as 13.5.

**Second fix.** The sender makes the lookup when the change's turn comes, and retries it. Its reply names the journal's clock, so the tracker can use it while that is unchecked, and after it is checked. With no lookup, a stop that the journal has moved is followed by a look at the list, which has its true time.

**Cost.** One lookup for each such change, in batches, and its sandbox's queue waits for it.

**Third fix.** A resize was still misplaced with no lookup, since nothing else gives its true time. That is any `Recorder` written for release 0.2, which has only `Append` and `Running`. A journal's list now carries its lookup through such a wrapper, and a backfill goes through the wrapper's `Append`, marked in the context. This took the place of a narrower question that the list could already ask. A wrapper that changes events' ids defeats the lookup, and one that drops the context has a backfill taken for an append.

**What cannot be fixed** is a tracker that has only a list: under a `Recorder` that makes its own, or in Python against an agent of 0.2. A resize at second 10 by a clock that was an hour fast, and one at second 15 by a clock that was 5 s less so, give it the same history, list and answers. Only the journal saw the clock, and to ask it is a lookup. `docs/promises.md` lists this. The tracker takes the time at its word, and `TestWithOnlyAListALateResizeByAnEarlierWrongClockCostsNoTime` pins that the running time is still right.

**Tests.** `TestWithNoLookupALateResizeByAnEarlierWrongClockIsChargedFromItsOwnTime`, `TestATrackerBillsWhatRanThroughARecorderThatHasOnlyAppendAndRunning`, `TestALookupGetsThroughWhatWrapsAJournal`, `TestALateChangeByAWrongClockThatOnlyAnEarlierTrackerSawIsChargedFromItsOwnTime`, `TestWithNoLookupALateStopByAnEarlierWrongClockIsChargedToItsOwnTime`, `TestALateChangeWaitsForALookupThatFails` and `TestATrackerBillsChangesThatItHearsOfAfterAReboot`.
