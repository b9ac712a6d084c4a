# Bug 149: a tracker acted on guesses about its history

**How it showed.** A sandbox had a meter, a hibernate and a wake under a fast clock, and was restored after a reboot. 17.5 s was billed as 2.5. Found by the promise check.

**Cause.** A reap, a wake or a renew must be saved before the change that it leads up to. The tracker decided on those from the change's wall time, and only then learnt from the append whether the change was new, and when it had happened. Bugs 129, 131, 142 and 174 have the same root.

**Fix.** The journal answers a lookup, which saves nothing: whether each id is known or too old, and each time on its own clock. A tracker asks that first. Known changes then only tell it the sandbox's state, and are not sent. The code that took back a wrong guess is gone.

**Cost.** Two more requests in the agent's API, and two optional methods of a Go `Recorder`. With an agent of 0.2, or a wrapper that lacks them, the tracker still guesses. A time that two clocks have both shown gets the later reading. So a change from just before a boot, if it is unsaved and the new clock is slow by about the outage, is taken for one from after it. The seeded test leaves that out.

**Tests.** `TestATrackerBillsWhatRanThroughHardStarts`, `TestALookupSavesNothing`, and `TestPythonMakesTheSameEvents` for Python.

**What failed.** Saving the change first and the renews after it was thought through and not tried: a crash between them loses the renews, and a moved event's answer lacks its true time.
