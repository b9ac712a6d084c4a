# Bug 244: a slow start used up the wait for retries

**Showed.** An agent took about 5 s to open its journal. An event that was retried a second after it listened was moved, though the docs give callers 3 s.

**Found by** a full run of the tests on a busy machine: `TestEventsKeepTheirTimesThroughAnAgentsAbsence` failed.

**Cause.** The wait was counted from a reading of the clock that was taken before the journal was opened.

**Fix.** The producer tells the journal when `Open` has returned, and a wait that `Open` began is counted from there. A restart within another process's wait still gets only the rest of it.

**Cost.** After a slow start the watermark stands for the whole 3 s, as it does after a quick one.

**Tests.** `TestASlowStartLeavesTheWholeWaitForRetries`, for the journal. The producer's call was checked once, with a sleep of 3 s built into `Open`: the test that found the bug failed without the call and passed with it.
