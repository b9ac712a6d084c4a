# Bug 2355: a wrong clock that no journal saw is believed

**Open.** `TestAClockThatIsWrongOnlyWhileTheJournalIsClosedIsBelieved` shows it.

**Found by** a model that read the limits of release 0.4.0.

**Showed.** A clock is wrong only while the agent is down. A time that a daemon reads then, and gives with no uptime, is billed as it is, with no mark.

**Cause.** The journal marks a time only if it knows of a wrong clock.

**Why it is open.** The same events come from every healthy restart. Marking each time from while the agent was down would list sandboxes in every fleet. An uptime settles it.
