# A cell that was destroyed just after a close left the bills unusable

**How it showed.** `TestEveryDiskOfACellIsDestroyedAndNoBillDiffersFromWhatRan` failed now and then on a busy machine: `cell recover --bills` said that the biller's record began after the survivor's watermark.

**Found by** that test. A model read its log.

**Cause.** A window was committed first, and the names of its events followed. If the cell ended in between, nobody could give them. A record counts only from its last gap, so one such window voided all of it.

**Fix.** A window, or a part of one, is committed in the same transaction as its names. If the cell has been recovered meanwhile, the biller reads again and closes nothing from the earlier life. A part that closed after a restart, before the earlier parts had been read again, had no names at all. It now adds its own to theirs.

**Cost.** Each close takes one more round trip to its cells, which is [measured below](#what-it-cost). [The hedged call](../146-asking-for-names.md) is back, so a frozen replica adds 40 ms. That entry has what such a wait once cost in a failover. A window that a cell has sealed no longer closes while that cell is away, if it has events there.

**Rejected.** Committing the seqs and naming them at the recovery: the survivor lacks the last runs, and two copies of a journal have the same seqs. A limit on the wait would run out exactly when the cell is destroyed.

**Tests.** `TestP7EveryClosedWindowHasItsNamesThoughItsCellEnds` fails without the fix. `TestP7APartThatClosesAfterARestartAddsItsNamesToTheEarlierParts` has the part after a restart. `TestWindowsCloseWithoutTheirNamesAndARestartAsksAgain` asked for the bug. It is now `TestARestartAsksForTheNamesThatClosedWindowsLack`, with a cell that knows no such request. Three other tests held back checkpoints by a cell that gave no names, and now do so directly.

**A needless wait.** Windows that shared a commit all waited for a cell that was away, even those before its first event. A check of this fix found that. The commit now ends before the first window that needs the cell. `TestP7ACellThatIsAwayHoldsNoWindowBeforeItsFirstEvent` fails without that. While a window does wait, so do checkpoints and provisional rows, as there is one writer.

## What it cost

`26bad912` took turns with release 0.2.0 on an idle 32-core machine, with seeds 95301 to 95303 and no warm-up. [Performance](../341-the-figures-of-three-releases.md#closes-and-local-ids) has the commands. All 18 runs passed the checker, and none is left out. The commit is from before the fix of the needless wait.

| Workload | Figure | `26bad912` | 0.2.0 |
| --- | --- | --- | --- |
| `peak`, 25 s | Close, p50, ms | 399, 397, 395 | 387, 387, 391 |
| | The slowest close, ms | 471, 447, 430 | 410, 412, 436 |
| | Landed, p99, ms | 43, 42, 43 | 43, 42, 42 |
| | Replicas' CPU-s for a million events | 33, 29, 32 | 32, 28, 27 |
| `failover`, 23 s | Close, p50, ms | 408, 399, 397 | 391, 387, 389 |
| | The slowest close, ms | 1,016, 918, 848 | 713, 967, 737 |
| | Longest stop of the watermark, ms | 950, 874, 831 | 689, 981, 703 |
| | Slowest steady close, ms | 457, 430, 432 | 449, 414, 418 |
| `peak` with local ids, 10 s | Close, p50, ms | 393, 401, 401 | 385, 387, 389 |
| | The slowest close, ms | 438, 418, 428 | 404, 426, 424 |
| | Landed, p99, ms | 44, 44, 44 | 42, 42, 42 |
| | Replicas' CPU-s for a million events | 38, 35, 38 | 25, 24, 26 |
| | Largest replica, MiB | 517, 482, 496 | 312, 316, 351 |
| | Bytes an event on a replica | 33.5, 30.7, 31.4 | 92.5, 92.5, 92.5 |
| All three | Wall time, s | 83, 81, 81 | 75, 74, 76 |
| | CPU-s of the machine | 589, 546, 561 | 522, 511, 512 |
| | Its wait for its host's cores, s | 5.1, 0.7, 2.4 | 1.0, 0.9, 1.1 |

The median close is later in all nine pairs, by 4 to 16 ms. The slowest closes overlap. In a failover the slowest close follows the watermark's longest stop within 70 ms, so the second that the wait once added did not return with 333 hosts.

With local ids the replicas take about half as much CPU and memory again. [The hashes](bug-267-coarse-event-with-no-meter.md) are the likely cause. The bytes of a 10 s run say nothing of them: the release's figure is the same for every seed, so it is probably the room of an open segment.

A second comparison, of `a9fde281` with 4,000 hosts and a failing leader (seeds 95201 to 95203), gave no usable figure. In each run the machine waited 600 to 1,300 s in all for its host's cores. The release's three runs were stopped at a limit of 75 s. Two of this commit's gave up after a minute of enrolling hosts. The third passed the checker, with a slowest close of 3.78 s and a longest stop of 2.72 s. It was not repeated, so the cost with 4,000 hosts is not known.

These compare whole releases, so no figure isolates one fix. Nothing was profiled or tuned.
