# Bug 166: an undated stop of a dropped sandbox is billed across a reboot (open)

**Showed.** With 20,000 sandboxes running, the list dropped the oldest. After a reboot its reap, with no time, was stamped on arrival, a minute after the machine had gone down.

**Found by** the review of release 0.2.0, as a suspicion.

**Cause.** The journal dates such a stop from its list, which is bounded to keep the agent in 64 MiB.

**What remains.** All of it, for a daemon that does not use a tracker; [the trackers](suspicions-tracker.md) give the time. No fix was tried. Dating every unlisted stop at the reboot would cut short a sandbox that started later and was dropped too, or that a collector reaps for another host. A set of the dropped names would only raise the limit.

**Tests.** `TestP9AStopWithNoTimeIsDatedAtTheRebootThoughTheListHasDroppedItsSandbox` shows it.
