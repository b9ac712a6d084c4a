# Bug 311: bug 143 remained on a host that had been idle for `--max-late`

**Showed.** A start by a slow clock was billed 593 s for 3, though the journal had saved events since its time.

**Found by** a tester.

**Cause.** The tracker ignored evidence that was older than `--max-late`. That kept the first missed renews of a killed tracker from counting against a sandbox that it had not reached.

**Fix.** Any event since counts. `last_event_time` leaves out a renew of a sandbox that was not running, and a tracker saves that renew of each such sandbox before all else.

**Cost.** None known.

**Tests.** `TestAStartByAVerySlowClockThatTheJournalNeverSawIsNotBilledBeforeItRan` has an absence of 25 hours. `TestSandboxesThatAreTooOldForANewJournalAreRenewedThoughATrackerIsKilled` guards the other side.
