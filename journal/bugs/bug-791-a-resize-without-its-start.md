# Bug 791: a resize that is given before its start prolongs a dead run (open)

**Shows.** Seed 2046146 of the tracker's fleet, the only failure in 50,000. A sandbox dies while its daemon is down, the host is suspended, and the name is started again and resized. The next history has the resize and lacks the start. So the tracker takes the resize for one of the listed run, and signs the suspension. The dead run is charged up to that sign, however far past its lease.

**Why it is no limit.** The start arrives later, and shows that the sign was unfounded. No event can take a sign back. Rule 11 could count a sign that is past the lease only if the run has a later renew or stop.

**Test.** `TestBug791AResizeWithoutItsStartProlongsADeadRun` is an expected failure.
