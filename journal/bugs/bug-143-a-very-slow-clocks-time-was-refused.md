# Bug 143: a time from a very slow clock was refused

**How it showed.** A clock was three days slow for 6 s. A time that was read from it, and appended just after its correction, got a 400. A tracker then dropped a meter, and billed 5 s as 86,392. Found by a tester.

**Cause.** The checks of age went by the time as it was given, though the journal knew which clock had shown it.

**Fix.** A time of a clock that is known to have been slow is aged by when it was read. One with an id must have been read in the last five minutes if it lies before the ids that are remembered, as it must while the clock is still slow. A tracker's lookup makes the same check, so it no longer takes such a start for an old one.

**Tests.** `TestP9ATimeOfAVerySlowClockIsNotTooLate`.

## A clock that the journal never saw

Such a start is still too old. The first fix began its renews at the latest listed event, which billed the daemon's absence before the start, and a day if nothing was listed.

**Fix.** The list gives `last_event_time`, of any event that the journal has saved. If that is after the start's time, a tracker has run since without knowing of the sandbox, so the time is false. The sandbox is then woken at the tracker's start, or at its next change. To keep that evidence sound, a tracker with such a start saves its events in the order of their times.

**Cost.** The time from the true start to the daemon's return goes unbilled. No fix can bill it: a clock that is three days slow a second before that return, and one that is an hour less slow an hour before it, give the start the same time, and no process was there to see either.

If the journal has saved nothing since, the sandbox can also have run for days with no daemon, and gets a day of renews. [Promises](../../docs/reference/limits.md) has both limits.

**Tests.** [Bug 311](bug-311-a-slow-start-on-an-idle-host.md) widened this fix. `TestAStartByAVerySlowClockThatTheJournalNeverSawIsNotBilledBeforeItRan` and `TestSandboxesThatAreTooOldForANewJournalAreRenewedThoughATrackerIsKilled`.
