# Bug 410: after a second reboot, a run that outlived its journal goes unbilled (open)

**Shows.** A journal stops, and its sandbox ends 8 s later. The machine reboots, a tracker begins, and the machine reboots again. Only the third tracker hears of the end. With real processes and right clocks, 9.0 s were billed as 1.0, in Go and in Python, and also if the end was in that tracker's history. Nothing reports it. With one reboot the bill is right.

**Found by** a tester's fuzzer. A model traced it. [Bug 377](bug-377-a-late-change-across-a-reboot.md) had given this as a cost of a second or so, but it is all the time for which the sandbox outlived its journal.

**Cause**, by reading. `outlived` knows only the last outage. The stop is from before that one, so the reap that was assumed for the first outage is never undone.

**Why it stays open.** It was found after the release's code was frozen, and no fix was tried. A tracker would need the earlier outage. The journal keeps those, and a lookup might give the assumed stop just before a change, in a new field.

**Test.** `TestARunThatOutlivedItsJournalIsBilledThoughItsStopIsHeardOfAfterTwoReboots` is an expected failure.
