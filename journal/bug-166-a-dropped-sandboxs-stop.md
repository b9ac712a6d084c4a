# Bug 166: an undated stop of a dropped sandbox is billed across a reboot (partly fixed)

**Showed.** With 20,000 sandboxes running, the list dropped the oldest. After a reboot its reap, with no time, was stamped on arrival, a minute after the machine had gone down.

**Found by** the review of release 0.2.0, as a suspicion.

**Cause.** The journal dates such a stop from its list, which is bounded to keep the agent in 64 MiB.

**Fix.** The list keeps a hash of each running sandbox that it drops, with the reboot that ended it, in memory and in `running`.

**Cost.** Up to about 2 MiB of memory, and 1 MiB in that file.

**What remains.** It keeps 100,000, so the bug begins at about 115,000 sandboxes on one host, for a daemon that does not use [a tracker](suspicions-tracker.md). More would have to be looked up on the disk. Dating every unlisted stop at the reboot would cut short a sandbox that a collector reaps for another host.

**Tests.** `TestP9AStopWithNoTimeIsDatedAtTheRebootThoughTheListHasDroppedItsSandbox`. `TestP9AStopWithNoTimeIsDatedAtTheRebootHoweverManyWereDropped` shows what remains.
