# Bug 154: two copies of a journal date one lost boot differently (open in part)

**How it shows.** A cut-off host stamps by a wrong clock, its journal is copied, and both copies start in a new boot. One lands some of those events, and the other the rest. The time between the two parts is billed wrongly, by up to the time between the copies' starts. The review of release 0.2.0 found it in 3 of 1,000 seeds, as part of bug 110.

**Cause.** The boot-time clock that would date the events is gone, so each copy guesses from its own next boot.

**Fix.** A copy that finds some of a lost boot's events landed reads one of them from the cell's log before it settles, and shifts the rest as far (`precedent.go`). That costs one read and one more handshake, in that case only. No format or message changed.

**What no fix can mend.** The second copy does not follow if it is still in that boot, or if following would put the boot's end after events that it has saved since. Take a claim by a clock that is an hour fast, and a copy that starts two hours later and lands it. That copy has the same disk and clocks as an only journal whose clock was right, so it must let the stamp stand, and the cell makes that final. The original, cut off, has meanwhile hibernated the sandbox, rebooted a minute later and woken it by a right clock. No time for the hibernate is both a second after the landed claim and before that wake. Nothing that is recorded before the copy is made can help, as the clock's error is learned only afterwards, by a journal that the other cannot hear. So the order and the known times are kept, and this is under "What is not promised".

**What is open.** The second copy also goes its own way if it chose its shift before the first landed any, or if the log no longer has the event. Shifting it a second time was tried in a prototype, and dropped. With copies that start ten minutes apart, it took a run that they land between them from 601 s to its true 1 s. But it took a run that the reboot ended from its true 1 s to 601 s. The first shift also dates the reboot, and neither the list of sandboxes nor the reaps that are saved from then on have a record of that, so they stay behind. They, the aliases and the walls would all have to keep the spell's name until one of its events has landed. Or else the copies would have to agree through the cell before either uses its guess, which needs a second handshake and a record for each lost boot in the ledger. Neither was tried. A third way was worked out and not built: a copy would ship only the boot's first event by its guess, read that event back from the log, and only then settle. A shift changes no checksum, so an acknowledgement does not say whose time landed, and every guess would need that read. A copy also begins a new epoch in between, which would have to carry events whose times are not final. A later clock of that boot that may have been right is left alone: following moved right stamps in seed 53000071 of `TestP9`, as `TestP9ACopysGuessMovesNoStampOfARightClock` shows.

**Ruled out.** A guess that every copy would make alike has to put the boot at its floor. That misdates the ordinary case, with no copy, by as long as the host was cut off.

**Tests.** `TestP9TwoCopiesDateALostBootAlike` shows the fix, and `TestP9TwoCopiesThatSettleAtOnceDateALostBootAlike` what is open. `TestP9ACopyDoesNotFollowAGuessThatItKnowsToBeWrong` pins what cannot be mended. The simulation's `checkDuration` still leaves these stamps out.
