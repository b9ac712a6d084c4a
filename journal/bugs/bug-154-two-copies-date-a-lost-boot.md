# Bug 154: two copies of a journal date one lost boot differently

**How it shows.** A cut-off host stamps by a wrong clock, its journal is copied, and both copies start in a new boot. One lands some of those events, and the other the rest. The time between the two parts is billed wrongly, by up to the time between the copies' starts. The review of release 0.2.0 found it in 3 of 1,000 seeds, as part of bug 110.

**Cause.** The boot-time clock that would date the events is gone, so each copy guesses from its own next boot.

**First fix.** A copy that finds some of a lost boot's events landed reads one of them from the cell's log before it settles, and shifts the rest as far (`precedent.go`). That costs one read and one more handshake, in that case only. No format or message changed.

**What no fix can mend.** The second copy does not follow if it is still in that boot, or if following would put the boot's end after events that it has saved since. Take a claim by a clock that is an hour fast, and a copy that starts two hours later and lands it. That copy has the same disk and clocks as an only journal whose clock was right, so it must let the stamp stand, and the cell makes that final. The original, cut off, has meanwhile hibernated the sandbox, rebooted a minute later and woken it by a right clock. No time for the hibernate is both a second after the landed claim and before that wake. Nothing that is recorded before the copy is made can help, as the clock's error is learned only afterwards, by a journal that the other cannot hear. So the order and the known times are kept, and this is under "What is not promised".

**Second fix.** The second copy still went its own way if it chose its shift before the first landed any, or if the log no longer had the event. Now no journal shifts events before the cell has heard by how much (`guesses.go`). It works the shifts out at one welcome, changes nothing, and gives them in its next hello. The ledger keeps the first for each clock, and every welcome has the host's. A journal that has lost the boot follows those as it does a landed event. One that is still in the boot gives its measured error too, so a copy need not guess at all.

**Cost.** One more handshake after a boot with a wrong clock. The hello, the welcome, the entry's controls and the ledger's checkpoint have a new field each, and keep their versions, which no release has. The ledger keeps 16 clocks for each of the last 4,096 hosts to give one. If it has dropped a guess, or a recovery has lost it, only the first fix applies. A copy follows the first guess even if the journal that made it then lands nothing.

**Tried before.** Shifting a second time was tried in a prototype, and dropped. With copies that start ten minutes apart, it took a run that they land between them from 601 s to its true 1 s. But it took a run that the reboot ended from its true 1 s to 601 s, as the first shift also dates the reboot.

**Left alone.** A later clock of that boot that may have been right is not moved by a guess about another: following moved right stamps in seed 53000071 of `TestP9`, as `TestP9ACopysGuessMovesNoStampOfARightClock` shows.

**Ruled out.** A guess that every copy would make alike has to put the boot at its floor. That misdates the ordinary case, with no copy, by as long as the host was cut off.

**Tests.** `TestP9TwoCopiesDateALostBootAlike` shows the first fix. `TestP9TwoCopiesThatHaveBothSettledDateALostBootAlike` and `TestP9ACopyGoesByTheErrorThatItsOriginalHasMeasured` show the second. `TestP9TwoCopiesThatSettleAtOnceDateALostBootAlike` had no cell between its two journals, and now passes the guesses on as one does. `TestP9ACopyDoesNotFollowAGuessThatItKnowsToBeWrong` pins what cannot be mended. The simulation's `checkDuration` still leaves these stamps out.

**The copies can still disagree** once the ledger has dropped the guess for want of room. That was briefly listed as a limit that no system could avoid, and two readers disagreed. The ledger could keep a guess until its events have landed, but it does not know which those are, and that was not built. `TestP9TwoCopiesDateALostBootAlikeAfterManyMoreWrongClocks` shows it.

**In the biller.** A guessed shift is part of a tracked event's `boot`. So rule 12 does not join two copies' parts, and rule 13 lists all time next to such an event as `guessed`. `TestP9UnwatchedAndGuessedTimeIsListed` shows it.

**Release 0.4.** An estimated shift is now part of the boot's name ([310](../310-boots.md)). Two copies that estimate differently land their parts in two boots, so billing charges nothing between the parts and lists the time as `guessed`. `TestP9TwoCopiesDateALostBootAlikeOrGiveItTwoNames` replaces the expected failure.

**Untracked events** were still billed wrongly with no mark: one second as 26 minutes. At level 2 each one that an estimate has moved is now marked `guessed`, and the bill lists its sandbox ([361](../361-marking-guessed-events.md)). The amount is unchanged, so this is a limit. `TestP9TwoCopiesDateALostBootsUntrackedEventsAlike` goes on to the bill. At level 2, the simulation's `checkDuration` leaves out only the stamps that are marked.
