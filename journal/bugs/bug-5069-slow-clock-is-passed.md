# Bug 5069: a host with a slow clock is passed in every window

**Area.** store

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** At the cutoff, a connected host whose clock was 4 s slow, which is within `--max-skew`, was passed in 4 of 4 windows. `status` blamed `slow_link`. Totals were right.

**Cause.** A host reports the time that it keeps, while its bounds go by its wall clock. So the leader saw a prompt report and a late bound, and its last guess for a late bound was a slow link.

**Fix.** A bound that trails a prompt report by no more than the host's `--max-skew` has the cause `host_clock`, which the cutoff never passes. It needs nothing new from the agent.

**Cost.** Such a host delays each close by as much as its clock is slow. A host whose bounds trail by 3 to 8 s for some other reason that it does not report is blamed on its clock too.

**Rejected.** Passing only a link that was measured as slow. A link with a long queue of small messages would then hold up the bills for as long as it liked.

**Test.** `TestBug5069AHostWithASlowClockIsAwaitedAndOneWithASlowLinkIsPassed`.
