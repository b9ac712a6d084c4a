# Bug 2333: an outage with slow errors shrank a webhook's batches to one row

**Found by** a model that tested the fix of bug 2325 from outside. The fix of bug 2316 caused it.

**Showed.** A gateway answered 502 after 1.1 s, for 45 s. The endpoint then took two requests a second, and got 96 of 3,000 rows in 55 s. Release 0.4.0 delivered all in 20 s. No row was lost.

**Cause.** Timeouts alone were taken as proof of a limit on size. Undoing that took hundreds of successes, and a batch that had been halved stayed so.

**Fix.** A limit is a guess. It is dropped at its first success. If the timeouts lead back to it, it lasts for 16 batches, and then eight times as many each time, up to 4,096. It is forgotten if twice as much is taken, or a size that has worked times out. A try that gets anything through never counts against a size. A batch is cut only where a part was answered, so its rest goes whole.

**Cost.** An endpoint with a real limit is tested about four times in its first 1,200 batches, and then once in 4,096, at up to five timeouts each. A limit on the rate that answers 504 or drops connections gets up to three times the requests.

**Tests.** `TestBatchesAreWholeAgainAfterEachSlowOutageWhateverLimitsTheRate`, `TestALastingLimitOnSizeIsFoundAgainAfterAnOutageAndSeldomTested`.
