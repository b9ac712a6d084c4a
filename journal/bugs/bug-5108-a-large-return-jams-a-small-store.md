# Bug 5108: at the cutoff, a large return jams a small store

**Area.** store

**Partly fixed.** Found by a model-run test of 0.6.0 on real processes.

**Showed.** A host saved 6 MiB a second for 20 s while it was away, and returned to a store of 64 MiB with `--retain 4s`. Closing by the watermark billed all of it. At the cutoff about half landed, the store was full for good, and the two healthy hosts were passed. No amount was wrong.

**Cause.** [The horizon](../158-a-horizon-for-small-stores.md) allows a passed host 1 MiB for each second of its absence, so that bills can go on. Live events land that far ahead of the watermark. Retention frees only a prefix of the log, and keeps those events until their windows seal, which needs the whole backlog to land behind them. And with any allowance, the windows that the cell keeps for a biller at the cutoff pinned the whole return.

**Fix.** At the cutoff, 256 MiB is set aside beyond the allowance. The cell keeps the biller's windows from their first event. Once the horizon has stopped the cutoff, that waits for the returning hosts. A full store also gives the biller a second to move its position, before it passes anyone. [Journal 2410](../2410-room-for-a-return.md) has what else was tried.

**Cost.** In an absence longer than `--retain`, bills stop up to 256 s sooner. In a store of under 340 MiB that is after `--retain`, or a second for each free 32 MiB. Appends with `--ack landed` then wait too. The script that first showed bug 5007 relies on bills going on in a store of 40 MiB with `--retain 1s`, and no longer gets to its question. With `--retain 20s` it passes, and still fails on 0.6.0. This stall ends when the host returns, and the jam needed a person.

**What is left.** In a larger store, a host that saved more than the room set aside and 1 MiB a second still jams it. So does a host with grants that saved more than 1 MiB a second. That needs a way to drop sealed windows from the middle of the log, as bug 2078 does. If a host leaves again during its return, the close that frees the store may name healthy hosts.

**Tests.** `TestBug5108AReturnLargerThanTheStoreDrainsAtTheCutoff`, and `TestBug5108AnyReturnDrainsPastABillerAtTheCutoff` with `-return-seeds N`. `TestBug5108AReturnBeyondItsAllowanceDrainsAtTheCutoff` expects the failure that is left.
