# Bug 403: a copy takes a time for true if only its original saw the clock

**How it shows.** In seed 970182 of `TestP1WithADamagedSurvivor`, a journal was copied, and its host's clock then stepped back an hour. The daemon dated an event by that clock. The original corrected it. The copy, cut off, saved a retry with the same time. A recovery and damage took the first try, so the retry landed, and was billed an hour early.

**Found by** fresh seeds of the simulation. A model traced it.

**Cause.** A journal corrects a caller's time by its own record of the wall clock. The copy's ended before the step, so the retry looked like an event that was an hour late.

**Fix.** A copy or a new journal reads the host's other events from the cell's log before it ships. A caller's time that was corrected there shows the clock and its error (`foreignclocks.go`). The journal then corrects the callers' times from that clock which its process has saved and not sent, and those of the next five minutes. It does so only for moments at which it was not itself watching the clock, and only if the time is in the future, or well before the last such event that landed. The file `recalled` has a new JSON field. No message changed.

**Cost.** A late event with a true time that such a clock also showed is now taken for its reading, as the original would have taken it. When the clock ended is a guess: see [bug 432](bug-432-a-foreign-clock-moved-a-true-time.md).

**What no fix can mend.** The original never reaches the cell after the step, or the cell loses that, and its disk is gone. Take an original that saw a slow clock, and an event that happened at 11:00 and was dated 10:00. Take another whose clock was right, and an event of 10:00 that the daemon sends an hour late. The copy's disk and clocks, the cell and the append are the same in both. Whatever the original recorded is gone with it, and the copy was made before the two differ. So the time stands. In the seed, the recovered cell had no entry from after the step.

**What is open.** The cell could know of the clock, and the journal does not use that:

- No corrected event with an id and its caller's own time has landed from that clock, other than a stop. A tracker's events do not count. The original would have to tell the cell of each wrong clock, and again of its end. That was not built.
- The event has no such id, or was saved before the journal last started. A record does not say that a time with no id was the caller's. An older event may have a true time from before the clock was read: with that guard taken out, `TestP9AnotherJournalsSlowClockMovesNoEventFromBeforeIt` bills one an hour late.

**Tests.** `TestP9AJournalCorrectsATimeFromAClockThatOnlyAnotherSaw` shows the fix, and the others in `foreignclocks_test.go` its bounds. `TestP9ACopyCorrectsATimeFromAClockThatOnlyItsOriginalSaw`, in which nothing lands, is an expected failure. The simulation's checker makes no allowance for any of this, so a fresh seed can still fail by it.

**Release 0.4.** A tracker's event can carry the kernel's boot id and the boot-time clock. Any copy that knows that boot dates the event by its own offset for the boot, and leaves `boot` empty if it did not watch the moment. `TestP9ACopyCorrectsATimeFromAClockThatOnlyItsOriginalSaw` now gives that reading, for three errors and a copy that is cut off or not. A bare time still cannot name its clock, which is a limit.

**Still open for a bare time** from a clock that a connected original saw. The original could have told the cell, so that case is no limit. `TestP9ACopyCorrectsABareTimeFromAClockThatItsConnectedOriginalSaw` is its expected failure.

## Closed

A journal that finds another's landed events now marks late and future bare times as `guessed`, also those that it saved while cut off or before a restart. `TestP9AJournalMarksABareTimeFromAClockThatOnlyAnotherSaw` replaces the expected failure. The amount can still be wrong, and level 1 has no mark. See [370](../370-one-rule-for-callers-times.md).
