# Bug 2355: a wrong clock that no journal saw is believed

**Open.** `TestAClockThatIsWrongOnlyWhileTheJournalIsClosedIsBelieved` shows it.

**Found by** a model that read the limits of release 0.4.0.

**Showed.** A clock is wrong only while the agent is down. A time that a daemon reads then, and gives with no uptime, is billed as it is, with no mark.

**Cause.** The journal marks a time only if it knows of a wrong clock.

**Why no fix can exist.** Suppose that the agent is down from 10:00 to 11:00, and then gets an event dated 10:30. In one history, that is when it happened. In the other it happened at 10:40, under a slow clock that was then put right. The wall clock, the boot-time clock, the journal and the request are the same in both. The first is every healthy restart, whose bill must have no mark. An uptime with the time settles it.
