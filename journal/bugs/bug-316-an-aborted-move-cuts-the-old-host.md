# Bug 316: a move that was aborted within a second cut the old host's time

**Showed.** Host b adopted a sandbox with a new size, and host a took it back half a second later. If a's next event never came, as when a collector reaped it or a died, its time went uncharged, or was charged at b's size.

**Found by** the author of the fix of [bug 246](bug-246-terms-through-an-old-host.md), in 5 of 223,554 unhurried lives, once the model's moves could resize. In one of the five the model was at fault: its abort gave no terms, and yet kept the move's size.

**Cause.** Rule 5 lets another host's take cut a cover from up to a second before it, in case of skew. But no host takes a sandbox from itself, so an adopt on a host whose stay is open comes after the move that took it away.

**Fix and cost.** That move is no cut for the stay that aborts it (`aborts`). Judging such a pair needs the name's archived steps, as rule 8 already did. Of the 400,000 lives of bug 246, about 200 fewer are undercharged and 20 more overcharged, none of them unhurried. Where skew places the abort first, its time can still go uncharged.

**Tests.** `TestP9TheRulesChargeNoMoreThanRan`, and one of `billingtest.Cases`.
