# Bug 389: after a slow boot, a late renew misdates a stop with no time (open)

**Shows.** A machine outlives its agent, and reboots an hour slow. Before it reaches the cell, its daemon saves a renew from after the journal's last sign of life, and then a stop with no time. If the renew is dated back from the slow clock, the stop goes to that last sign, before the renew. If the renew has a right time, the stop is dated at its append, and the outage is billed.

**Found by** the author of the fix of bug 385, with its test.

**Cause.** A slow reading is below the sandbox's end, and so does not raise it. A right time is above all of the slow clock's, and so is taken to be of this boot. Both are decided before the clock's error is known.

**Why it is open.** No fix was tried, as it was found too near the release. The stop would have to keep both of its possible times until the shift. A right time can also really be of this boot.

**Test.** `TestP9ARenewFromAfterTheLastSignOfLifeDatesAStopAfterASlowBoot`, an expected failure.
