# Bug 5108: at the cutoff, a large return jams a small store

**Area.** store

**Open.** Found by a model-run test of 0.6.0 on real processes.

**Showed.** A host saved 6 MiB a second for 20 s while it was away, and returned to a store of 64 MiB with `--retain 4s`. Closing by the watermark billed all of it. At the cutoff about half landed, the store was full for good, and the two healthy hosts were passed. No amount was wrong.

**Cause.** [The horizon](../158-a-horizon-for-small-stores.md) allows a passed host 1 MiB for each second of its absence, so that bills can go on. Live events land that far ahead of the watermark. Retention frees only a prefix of the log, and keeps those events until their windows seal, which needs the whole backlog to land behind them.

**Tried.** An allowance of 8 MiB a second drains this return in the test. It only moves the limit: a faster host jams the store again, and [every bill waits](bug-2078-a-long-absence-holds-every-tenant.md) after an absence an eighth as long. The leader cannot go by the host's own rate, since it must choose while the host is away, and this host had been idle.

**What is left.** The fix that bug 2078 needs too: a way to drop sealed windows from the middle of the log. That has not been tried.

**Tests.** `TestBug5108AReturnLargerThanTheStoreDrainsAtTheCutoff` expects the failure. `TestAReturnLargerThanTheStoreDrainsWhileBillsWait` is its control.
