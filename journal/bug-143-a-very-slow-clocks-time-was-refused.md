# Bug 143: a time from a very slow clock was refused

**How it showed.** A clock was three days slow for 6 s. A time that was read from it, and appended just after its correction, got a 400. A tracker then dropped a meter, and billed 5 s as 86,392. Found by a tester.

**Cause.** The checks of age went by the time as it was given, though the journal knew which clock had shown it.

**Fix.** A time of a clock that is known to have been slow is aged by when it was read. One with an id must have been read in the last five minutes if it lies before the ids that are remembered, as it must while the clock is still slow. A tracker's lookup makes the same check, so it no longer takes such a start for an old one. If the journal never saw that clock, the start is still too old, and its renews now begin no earlier than the latest listed event (`TestATrackerTakesUpAHistory`). With nothing listed, it cannot be told from a sandbox that has run for days with no daemon, and gets a day of them.

**Tests.** `TestP9ATimeOfAVerySlowClockIsNotTooLate`.

**Still open.** If the journal has saved nothing for `--max-late`, the two leave the same readings. If it has, and those sandboxes have all stopped, the journal could tell them apart, but its list does not say when it last saved an event. `TestAStartByAVerySlowClockThatTheJournalNeverSawIsBilledFromWhenItRan` shows that.
