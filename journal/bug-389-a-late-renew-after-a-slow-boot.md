# Bug 389: after a slow boot, a late renew misdated a stop with no time (open in part)

**Shows.** A machine outlives its agent, and reboots an hour slow. Before it reaches the cell, its daemon saves a renew from after the journal's last sign of life, and then a stop with no time. If the renew is dated back from the slow clock, the stop goes to that last sign, before the renew. If the renew has a right time, the stop is dated at its append, and the outage is billed.

**Found by** the author of the fix of bug 385, with its test.

**Cause.** A slow reading is below the sandbox's end, and so does not raise it. A right time is above all of the slow clock's, and so is taken to be of this boot. Both are decided before the clock's error is known.

**Fix.** The shift decides again, by true times (`lateends.go`). If all of a sandbox's events in that boot prove to be from before it, a stop with no time goes to the latest of them, or to the last sign of life. If it has not stopped, the list ends it there. A stop that may need this has a record of its own, whose name is marked by a new JSON field in the file of spells, so the version stays.

**What stays open.** That is done only by the journal that reaches the cell in that same boot. A rescue, or a second reboot before then, leaves the stop as it was dated. No fix was tried for those. A correction of the clock before the stop is [bug 408](bug-408-a-corrected-slow-boot-bills-the-outage.md).

**Tests.** `TestP9ARenewFromAfterTheLastSignOfLifeDatesAStopAfterASlowBoot` and `TestP9ALateRenewDatesNoStopThatIsOfTheSlowBoot`. `TestP9ALateRenewDatesAStopAfterASlowBootThatNeverReachesTheCell` is an expected failure.
