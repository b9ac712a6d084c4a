# Bug 385: after a fast boot, a late renew put a stop with no time an hour in the future

**Showed.** A host rebooted an hour fast. Before it reached the cell, its daemon saved a renew from before the reboot, dated back from that clock, and then a reap with no time. The reap landed 3,599 s ahead, and a run of 4 s was billed as 28.

**Found by** a tester, with the promise check.

**Cause.** The renew raised the sandbox's end, which was a true time, to a reading of the unchecked clock. The end still passed for true, so nothing shifted it or the stop.

**Fix.** A raised end keeps the true time that it had, and the name of the clock that raised it (`running/end.go`). The stop is shifted as that event is, but to no earlier than the true time. A shift corrects the list in the same way. The files of sandboxes and of spells have new JSON fields, so their versions stay.

After a slow boot, such a renew in the same append as the stop was judged by the floor that it had been moved to, and so seemed to be of this boot. It now goes by its first time, as the list does.

**Limits.** A sandbox that a full list drops meanwhile ends at the last sign of life. What it left after a slow boot was [bug 389](bug-389-a-late-renew-after-a-slow-boot.md).

**Test.** `TestP9ALateRenewByAnUncheckedClockEndsNoSandboxAfterItsTime`.
