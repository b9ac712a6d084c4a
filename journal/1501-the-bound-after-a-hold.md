# The bound after a hold

On real machines, the last host of `big-cell` sent the bound that ends a window 500 ms after nine in ten had. We found two causes in the shipper.

**A held bound was looked for too seldom.** The shipper slept for as long as the bound was short of the window's end, as if only the clock could be the reason. So a hold that began 570 ms before the end was looked at every 570 ms. It then also waited for its turn in a large cell. Now the shipper knows when the clock is not the reason, the driver wakes it after each commit and each sync of the holds, and it skips the turn.

| The hold began before the end, and ended after it | The bound went, before | Now |
| --- | --- | --- |
| 180 ms, 440 ms | 625 ms | Within 35 ms of the release |
| 440 ms, 440 ms | 850 ms | The same |
| 570 ms, 880 ms | 1,450 ms | The same |

These are from `TestAWindowsEndIsPromisedOnTheBeatAfterItsLastHoldEnds`, on a fake clock.

**A window's end was used up by a message that could not carry it.** If saved events were waiting for a grant, the message at the end had a lower bound. The events then waited for the pace, up to a second. Now they go on the next beat. This fits the late hosts that had no hold, but we have not proved it on those machines.

**Not done.** Asking for a grant before its hold is taken. The large workloads now close at the cutoff, with no grants.
