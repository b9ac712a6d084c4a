# Bug 410: after a second reboot, a run that outlived its journal went unbilled

**Showed.** A journal stopped, and its sandbox ended 8 s later. The machine rebooted, a tracker began, and the machine rebooted again. Only the third tracker heard of the end. With real processes and right clocks, 9.0 s were billed as 1.0, in Go and in Python, and also if the end was in that tracker's history. Nothing reported it.

**Found by** a tester's fuzzer. A model traced it. [Bug 377](bug-377-a-late-change-across-a-reboot.md) had given this as a cost of a second or so, but it was all the time for which the sandbox outlived its journal.

**Cause.** A tracker knew only the last outage. The stop was from before that one, so the reap that was assumed for the first was never undone. For the same reason a late take from before both was renewed through the first outage, and a change in the history was misplaced if no tracker had run in the boot between.

**Fix.** The list gives the outages before the last, as `earlier`. The journal already had their starts, and what the wall clock showed in each boot gives their ends, so no file has changed. A tracker goes by the first outage that had not ended at a change's time.

**Ruled out.** A lookup could have given the assumed stop just before a change. That would not say when the machine came back, so a meter from between the boot and the tracker's wake would have had the outage billed.

**Cost.** One field in the list. It reaches back 32 reboots or 64 steps of the clock, and not past a boot that an unchecked clock has put out of order. A late take that no tracker renewed is not billed for the boots between, as nothing says that it ran in them.

**Tests.** `TestARunThatOutlivedItsJournalIsBilledThoughItsStopIsHeardOfAfterTwoReboots`, `TestAChangeFromAfterItsJournalStoppedIsBilledThoughNoTrackerRanInTheNextBoot`, `TestALateTakeFromBeforeTwoRebootsIsRenewedThroughNeitherOutage`, and the simulation `TestATrackerBillsSuchChangesThoughItHearsOfThemAfterMoreReboots`.
