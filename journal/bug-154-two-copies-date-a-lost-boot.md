# Bug 154: two copies of a journal date one lost boot differently (open in part)

**How it shows.** A cut-off host stamps by a wrong clock, its journal is copied, and both copies start in a new boot. One lands some of those events, and the other the rest. The time between the two parts is billed wrongly, by up to the time between the copies' starts. The review of release 0.2.0 found it in 3 of 1,000 seeds, as part of bug 110.

**Cause.** The boot-time clock that would date the events is gone, so each copy guesses from its own next boot.

**Fix.** A copy that finds some of a lost boot's events landed reads one of them from the cell's log before it settles, and shifts the rest as far (`precedent.go`). That costs one read and one more handshake, in that case only. No format or message changed.

**What is left.** The second copy still goes its own way if it chose its shift before the first landed any, if following would put the boot's end after events that it has saved since, if it is still in that boot and so knows the true error, or if the log no longer has the event. A later clock of that boot that may have been right is left alone: following moved right stamps in seed 53000071 of `TestP9`, as `TestP9ACopysGuessMovesNoStampOfARightClock` shows.

**Ruled out.** A guess that every copy would make alike has to put the boot at its floor. That misdates the ordinary case, with no copy, by as long as the host was cut off.

**Tests.** `TestP9TwoCopiesDateALostBootAlike` shows the fix, and `TestP9TwoCopiesThatSettleAtOnceDateALostBootAlike` what is left. The simulation's `checkDuration` still leaves these stamps out.
