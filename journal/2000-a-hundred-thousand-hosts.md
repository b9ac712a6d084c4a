# 2000: 100,000 hosts under one bill

**The questions.** Does `big-fleet` keep every promise, also when a rack is cut off and a replica loses power? What holds its closes, when one biller reads 8 cells whose blocks have only five events each? And do `big-hour` and the brief's mass return meet their goals on separate machines?

One machine holds about a twentieth of `big-fleet`. By `big-cell`'s figures its hosts alone keep 250 cores busy, so they get about twice that.

## The first run failed

It was of `5a686fc2`, with seed 94101, on 24 replicas of 6 cores, two billers of 8, and 8 checkers and 118 machines of hosts with 4 each. I stopped it after 320 s, so it has no verdict.

| What it showed | Cause |
| --- | --- |
| The biller took 58 s for each window of 30. | Its live heap was near its 8 GiB, and collecting garbage took 45% of its CPU. |
| Its first live window closed 140 s late. | That, and a fault of the simulator. The clocks jump over a backlog's six hours, so the cutoff released 720 empty windows as the load began. Each took a commit of 45 to 350 ms. Live load now waits for those, as they would have closed while the hosts were away. No check changed. |
| After a rack's cut, five cells' watermarks stood for over 70 s. | [Bug 4360](bugs/bug-4360-a-dropped-rack-read-the-whole-log.md) |
| About 65 healthy hosts were dropped in the first four minutes. | 58 were on one machine that lost half of its CPU time to other tenants. |

A leader that lost its power was replaced in under a second, and came back as a follower.

## The first `big-hour`

It was of the same product, with seed 94102, on 20 machines. Every promise was kept for 1.08 billion events. The hour closed in 8.5 s: it was sealed at 1.2 s and read at 3.0, its last slice took 1.8 s, and staging 2.2. The biller was out of memory here too, from the 55th minute on, and peaked at 9.4 GiB.

## The second and third runs

Both gave the biller 16 GiB, which is what `tally` takes by itself on its machine, in place of the workload's 8. They had 122 and 126 machines of hosts. I chose the machines by a short test of their speed, and touched their memory beforehand. From outside, a leader lost its power at about 185 s, and four machines with about 3,200 hosts were cut off from about 237 s for 15.

| | Second | Third |
| --- | --- | --- |
| Commit; seed | `ceb33f43`; 94103 | `f47184c7`; 94104 |
| What was new in it | Bug 4360's fix, and the simulator's | [The biller's garbage](1930-a-biller-for-100000-hosts.md), and [relays that stay](bugs/bug-4282-an-overloaded-leader-gave-up-its-relays.md) |
| Verdict, for 1.21 billion events | **Failed** P11, by [the checker's fault](bugs/bug-4361-the-checker-wanted-an-epoch-named-before-it-began.md). Every amount was right. | Every promise was kept. |
| The eight closes of the return, s | 78 to 98 | 26, 28, 32, 35, 51, 62, 75, 75 |
| The next ten, s | 81 to 189 | 75, 58, 53, 39, 33, 25, 17, 7.7, 7.5, 7.0 |
| The return of 130 million events: read; billed | 267; 444 s | 250; 335 s |
| CPU-s for a million events: replicas; the biller | 12.1; 3.5 | 10.7; 2.8 |
| Memory: a replica; the biller | 1.3; 16.1 GiB | 1.3; 17.0 GiB |
| Landing; an append with `--ack landed`, p99 | 4.3; 0.56 s | 1.1; 0.33 s |
| Elections with no fault | 3 | 0 |
| Hosts with no fault in the workload: dropped; passed | 2,128; 39 | 1,611; 1,562 |

Neither counts toward the goals, because of that last row. In the third run those are about the two halves of the rack that was cut off, which the simulator knows nothing of. In the second, the rack's cut missed a window's end.

I meant the second run to have the biller's changes. Their landing had failed, and I built on the word that it had not. So it is a baseline.

**Where the time goes**, in the third run's last window. That is the only one with no fault and a biller that had caught up.

| From the window's end | |
| --- | --- |
| Half, 90% and all of the hosts have sent their bounds | 223, 317, 486 ms |
| The window is sealed | 564 ms |
| The biller has read that | 2.8 s |
| The bill is committed | 7.0 s |

**The cells hold, and the biller is the limit.** In the third run, four cells' cutoffs were looked at every 5 s from the third minute on, and were never over 2.8 s behind. A leader that lost its power or was killed was replaced in about half a second. The cells' watermarks were level within 5 s of the rack's return.

The biller takes about 21 s of all 8 cores for each window of 30. So it regains only 9 s a window, and a return that adds a quarter makes it lose time ([bug 4362](bugs/bug-4362-a-trickle-of-backlog-from-each-cell.md), open). `big-bill` has the same events and sandboxes, but here a block has five events and not hundreds, and each of 100,000 hosts has its own table, lane and trail. PostgreSQL shares its machine too. The goal of 2 s needs about half the CPU for an event, or the cells dealt to several machines, which this release does not do.

In the second run one cell's cutoff stood for 75 s as the return began. Its overloaded leader had blamed its relays, and taken all the hosts' packets itself. That did not recur in the third.

**The checker was slow.** It gave each core an equal number of windows to read, and 720 of the 738 were empty. The second run's bills took 23 minutes to read, and the third's, shared out by events, took six.

## The other workloads, after those fixes

**The questions.** Did the steady resending to hosts shorten `big-cell`'s failovers? Did the biller's smaller garbage shorten the closes of `big-bill` and `big-hour`? And is the brief's return of 972 million events billed in 30 s?

Each ran once, at `f47184c7`, on machines that a short test had found quick. The billers' machines lost only 1 to 3% of their time, against up to 29% in [the runs before](1560-where-the-time-goes.md#with-numbered-blocks-and-abridged-transcripts). **So these runs cannot say how much of the gain is the code's.** All four kept every promise, and count. The manual has [their results](../docs/operating/performance.md#a-large-fleet). Times below are of the steady window with the median close.

| | `big-cell` | `big-bill` | `big-hour` | `fleet`, with `batch: 250ms` |
| --- | --- | --- | --- | --- |
| Seed; machines | 94106; 15 | 94105; 19 | 94107; 20 | 94108; 62 |
| **The close; the limit** | **1.4 s; 0.5** | **2.4 s; 0.7** | **4.2 s; 0.7** | **0.56 s; 0.5** |
| Bounds are sent: half, 90%, the last | 312, 370, 463 ms | 270, 347, 399 ms | 267, 347, 378 ms | 265, 344, 404 ms |
| The biller has read the watermark | 786 ms | 445 ms | 440 ms | 441 ms |
| The biller's machine from then on: computing, kernel, stolen, idle | 53, 7, 6, 35% | 43, 11, 2, 44% | 58, 14, 2, 27% | 35, 5, 2, 58% |

- **Failovers.** The last host had landed by 2.0 to 3.0 s, where it took 3.1 to 6.3.
- **What stands between `big-bill` and 2 s** is still the last slice and the staging, in series. In `big-hour` they took 1.6 and 2.0 s. Writing most of the bill ahead would remove the second, and [was not built](1742-a-large-close-has-the-machine.md).
- **The return** was read in 21 s, as with 0.5.0, and billed in 54, against 62. The biller took 18 million events a second on SQLite, and the goal needs 32.
- **Not run:** `big-cell` with trackers or with grants, a leader that loses 5% of its packets, a frozen biller, and one with no standby.
