# Bug 5442: a numbered newcomer stranded the kept events

**Area.** store

**Found by** a model that recovered real cells from damaged logs. No release has this bug.

**Showed.** A recovery kept 40 intact events of a host that had been reinstalled. The survivor restarted, and meanwhile the host's new journal landed 10 events. The 40 then never landed, and only a declared loss ended the stall.

**Cause.** Only a leader with kept events refuses numbered blocks. The search for retries could not read such a block, so it never cleared that host.

**Fix.** The search follows the definitions of the hosts that it seeks. Having every leader refuse numbered blocks was rejected: it adds a rule, and does nothing for blocks that have landed.

**Test.** `TestBug5442KeptEventsAreComparedWithNumberedNewcomers`
