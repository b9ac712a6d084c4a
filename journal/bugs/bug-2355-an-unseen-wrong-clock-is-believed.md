# Bug 2355: a wrong clock that no journal saw is believed

**Was open.** `TestAClockThatIsWrongOnlyWhileTheJournalIsClosedIsBelieved` shows it.

**Found by** a model that read the limits of release 0.4.0.

**Showed.** A clock is wrong only while the agent is down. A time that a daemon reads then, and gives with no uptime, is billed as it is, with no mark.

**Cause.** The journal marks a time only if it knows of a wrong clock.

**Why no fix can exist.** Suppose that the agent is down from 10:00 to 11:00, and then gets an event dated 10:30. In one history, that is when it happened. In the other it happened at 10:40, under a slow clock that was then put right. The wall clock, the boot-time clock, the journal and the request are the same in both. The first is every healthy restart, whose bill must have no mark. An uptime with the time settles it.

**How it ended.** Closed as one of [the limits](../../docs/reference/limits.md#cases-that-no-evidence-decides). The journal records each absence of over `--max-skew`, and marks a bare time that falls in one. A plain event may now give an `uptime`, and then gets the right time and no mark. Once a pause is found, the whole backlog is marked, which replaces a narrower rule. The tests are `TestBug2355…`.

A slow clock can also show a time from before the absence. Marking every late time for five minutes after a start would cover that, and was tried. It marked ordinary retries after every reboot, and broke five tests of hosts with right clocks, so that case stayed unmarked until bug 5036.

**Area.** agent
