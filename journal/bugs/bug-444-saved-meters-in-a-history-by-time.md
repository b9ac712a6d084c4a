# Bug 444: in a history by time, a saved meter kept an earlier change from being mended

**Showed.** A poller's meters were saved while a resize, or a hibernate and its wake, was still unheard of. The daemon restarted with all of them in its history, by time. 61.6 vCPU-s were billed as 150.5, in Go and Python. The same history in the order of hearing was billed exactly.

**Found by** a tester.

**Cause.** Any later saved change took away a change's say in what runs, and ended the lookup's search for what had overtaken it. The fix of [bug 418](bug-418-a-meter-overtakes-a-late-stop.md) had made an exception only for a stop that no take follows.

**Fix.** A saved meter does neither, for any change. The lookup knows a meter as a renew that keeps the size, and passes over every saved renew after a new event. So the repairs also go on if a tracker is killed among them.

**Cost.** A lookup reads back to the change, where it had stopped at the last meter.

**Tests.** `TestSavedMetersDoNotKeepAnEarlierChangeOfTheHistoryFromBeingMended` and `TestAResizeThatSavedMetersFollowIsRepairedThoughATrackerIsKilled`.

**Seen once, and not explained.** In one fuzzer's run with this fix, a cut-off host rebooted, and its daemon restarted just as the link came back. Two late wakes then did not repair the last tracker's renews with no lease, and 0.6 s and 1.3 s went unbilled. No saved meter followed a new change there. Six more runs with the fix and seven without did not show it, nor did a directed test.
