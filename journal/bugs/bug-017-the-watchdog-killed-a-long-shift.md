# Bug 17: the watchdog killed a long shift

**How it showed.** Correcting 13 million events held the journal for 18 s, so the unit's watchdog killed the agent at every start. Found by the review of release 0.2.0.

**Cause.** One call rewrote every segment under the journal's lock.

**Fix.** Each welcome shifts four segments more than have been appended since the last, and then the host connects again. Appends and the watchdog run between steps. A long shift costs a handshake for each step.

**Tests.** `TestP1ALongBacklogIsShiftedInStepsWhileAppendsGoOn`.
