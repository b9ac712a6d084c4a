# Bug 791: a resize that is given before its start prolonged a dead run

**Shows.** Seed 2046146 of the tracker's fleet, the only failure in 50,000. A sandbox dies while its daemon is down, the host is suspended, and the name is started again and resized. The next history has the resize and lacks the start. So the tracker takes the resize for one of the listed run, and signs the suspension. The dead run is charged up to that sign, however far past its lease.

**Fix.** Rule 11 leaves out a sign that is past the lease, if its journal saved it after a resize of the name's next run and before that run's take. The bill is then what it is when the history has the start, since the tracker then signs only within the lease.

**Not chosen.** The tracker cannot take the sign back: after a restart it does not know why the sign was saved. Counting a sign past the lease only if the run has a later renew would not fix this seed, which has a renew at the suspension's end. It would also make free every run that a reboot ended while its daemon was down.

**Limit.** If the start is never given, the events are those of one run that was resized.

**Tests.** `TestBug791AResizeWithoutItsStartProlongsADeadRun` failed without the rule. Three worked cases hold the biller to `naive`: the mistaken sign, one within the lease, and one that was saved before the resize.
