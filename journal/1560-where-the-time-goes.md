# 1560: where the time of a close goes

**The question.** At full size, which phase of a close takes the time, and are the machines computing, sending, syncing or waiting in it? One machine holds a fifth of `big-cell` and a quarter of `big-bill`, and shows neither a network nor a slow machine. The smallest sets that hold them are 13 and 16 machines of 8 cores.

## The method

The simulator's report has `phases` and `machine_use` ([workloads](../workloads/README.md#the-report)). Every host notes when it sent the bound that passes a window's end, and every machine reads its CPU, disk and network counters ten times a second.

The machines were AMD EPYC virtual machines 2 ms apart, under TLS, with journals in memory. Their network is a tunnel that uses their own cores. Some lost up to 44% of their CPU time to other tenants, which the tables call *stolen*, so two runs differ by more than a small change does.

## The limit

| Part of a close | Least time | Why |
| --- | --- | --- |
| Grace, and the slowest clock | 350 ms | A caller may date an event 250 ms back, and the workloads' slowest clock is 100 ms behind. |
| The longest hold | 100 ms more | A held event is appended up to 450 ms after its time: 200 by the workload, and 250 for the host's next batch. |
| Bound, commit and reader | 10 ms | Two round trips and a sync |
| The bill of `big-cell`; of `big-bill` | 60; 250 ms | 170,000 and 770,000 rows, at the 0.3 s in which a bare trial packed and committed the latter on 8 cores |
| **All** | **0.5; 0.7 s** | |

## Before the new biller and the cutoff

At `45c0d606`. Times count from the window's true end, and are of the steady window with the median close.

| | `big-cell`, with grants | `big-bill`, without, for 3 minutes |
| --- | --- | --- |
| **The close; the limit** | **2.7 s; 0.5** | **61 s; 0.7** |
| Holds are over: half of the hosts, 90%, the last | 0, 151, 730 ms | 119, 292, 5,651 ms |
| Bounds are sent | 375, 521, 881 ms | 277, 367, 6,083 ms |
| Hosts hear that they are committed | 639, 789, 1,536 ms | 495, 1,057, 6,764 ms |
| The biller has read the watermark | 1,245 ms | 8,430 ms |
| The bill is committed | 2,676 ms | 60,921 ms |
| An event lands: typical, slowest 1% | 373, 4,620 ms | 219, 13,173 ms |
| Replicas until the watermark: computing, kernel, stolen, idle | 31, 21, 8, 41%; disks 11% busy | Not recorded, as the run failed |
| Hosts' machines until then | 37, 18, 10, 35% | 40, 8, 11, 40% |
| The biller's machine from then on | 56, 12, 6, 25%; disk 14% busy | 58, 15, 2, 24%; disk 11% busy |
| The slowest steady close | 18.9 s | 111 s |
| Verdict | Every promise was kept for 351 million events. It does not count: healthy hosts saved 99.6% of their load. | **Failed.** The biller never caught up. |

**Why the last were last.**

- In `big-cell`, the tail of sending is 360 ms, as long as all before it. The last host was on one of the two machines with the most stolen time in 20 windows of 36. In nine it had a hold, which lasted up to a second when no fault was near, probably because its daemon first waited for a grant or a landing. Its load was ordinary.
- In `big-bill`, the last host was on a machine that lost 44% of its time, whose daemons fell seconds behind with holds open. The biller then read a cell's log again for those late events, while the close waited.
- Both billers were behind for reasons of their own. `big-cell`'s still read 6 s behind half a minute after three hosts had come back. `big-bill`'s waited for a whole checkpoint at each close.

**What follows.** No machine was full, and no disk. So the biller's close, which is serial, comes first. Then the 0.7 s between nine tenths of the bounds and the watermark, which is queueing at the leader and the hosts' holds.

## With the new biller and the cutoff

At `48585944`, under the cutoff, for about three minutes each, with the faults brought forward. Two things differ from the first table besides the code. Each machine's memory was touched beforehand, since a first touch ran at only 300 MB/s. And the biller had the machine that a short test found quickest.

| | `big-cell` | `big-bill` |
| --- | --- | --- |
| **The close; the limit** | **1.5 s; 0.5** | **3.1 s; 0.7** |
| Holds are over: half of the hosts, 90%, the last | 0, 101, 393 ms | 112, 242, 345 ms |
| Bounds are sent | 310, 370, 453 ms | 259, 344, 383 ms |
| Hosts hear that they are committed | 684, 808, 1,381 ms | 372, 556, 702 ms |
| The biller has read the watermark | 888 ms | 457 ms |
| The bill is committed | 1,536 ms | 3,130 ms |
| An event lands: typical, slowest 1% | 228, 1,548 ms | 172, 330 ms |
| Replicas until the watermark: computing, kernel, stolen, idle | 24, 22, 11, 43%; disks 10% busy | 15, 13, 10, 62%; disks 7% busy |
| The biller's machine from then on | 59, 9, 1, 31%; disk 9% busy | 52, 20, 0, 28%; disk 10% busy |
| The slowest steady close | 3.6 s, in the first window; then 1.9 | 4.3 s |
| With the leader killed; frozen; cut off | 3.4; 4.9; 8.7 s | |
| While hosts reboot; when 2,500 are destroyed | 1.5; 3.1 s | 25 s, just after the next row |
| With the biller killed, and a standby | | 17 s |
| CPU-s for a million events: replicas; biller | 8.2; 2.4 | 5.8; 1.8 |
| Memory: a replica; the biller | 1.4; 3.2 GiB | 1.5; 7.2 GiB |
| Verdict | Every promise was kept for 167 million events, and no healthy host was passed. | The same, for 360 million. |

**Why the last were last.** The last host to send now mostly has one of the slowest clocks, so that tail is at its limit. The exception, in `big-bill`'s slowest close, was on a machine that lost a fifth of its time.

**What stands in the way.**

- `big-cell` takes 0.3 to 0.4 s from the last bound to the watermark. A replica sends up to 140 MB/s, which is about what these machines can. In another run that gap fell from 0.6 s to 0.1 once a sixth of the hosts had been destroyed. Hosts that number their sandboxes would cut the bytes to a third.
- `big-bill`'s close is two steps in series: 1.1 s for the last slice and its lines, then 1.3 to 1.7 s for the commit. The next window's events and its transcript take cores meanwhile.
- A close still falls back to waiting for the whole state, after a takeover or when the transcript is behind. That takes 11 to 40 s.

## The whole `big-bill` fails

It ran twice for its six minutes, on one further set of machines, at `6883ddfa` and just after. Both runs filled the database's 24 GB disk within five minutes ([bug 3660](bugs/bug-3660-transcripts-fill-the-database.md)), so neither has a verdict.

| Run | The closes until then, s |
| --- | --- |
| Seed 82009 | 11, 27, 43, 15, 7.4, 3.7; 4.0 with the biller killed; 4.1 |
| Seed 82010 | 18, after a takeover with no fault; 4.4, 4.9, 6.3, 13, 72; 77 with the biller killed |

In the second, the biller's disk was 38 to 51% busy during closes, against 10% above. So these machines may have been slower. The commits in between were not ruled out, though the benchmark below has most of them.

## Runs that showed faults

| Commit | What it showed |
| --- | --- |
| `edb606d5`, `55666467` | One absent host stopped `big-cell` for good ([bug 3580](bugs/bug-3580-a-stall-overloaded-a-large-cell.md)). No smaller run had shown it. |
| `6994ab6f` | `big-bill` closed in 16 to 29 s, with over half of the biller's cores idle and all its streams writing. Its transcript still had ids, and its memory was cold. |
| `45c0d606`, `256a9722` | On a machine that lost 30% of its time, the old biller and the new both fell over a minute behind `big-cell`. |

## On one quiet machine

Each pair ran alternately, three times, on 32 cores. Its host was busy during the first three runs of the second table, which lost 240 to 650 CPU-seconds each.

| `BenchmarkFleet/three-distant`, ten million sandboxes on 8 cores | Before, `e1f3aec0` | `5eab4b55` |
| --- | --- | --- |
| The slowest close after the watermark, s | 49.1, 3.3, 28.5 | 3.4, 2.5, 2.1 |
| Cores | 4.8, 4.9, 4.4 | 3.8, 3.3, 3.0 |
| Peak memory, MiB | 8,983, 9,107, 8,705 | 6,237, 6,197, 6,147 |

| `peak` for 20 s; `quarter-bill` for 61 s, with no grants | 0.5.0 | `9ab71ade` |
| --- | --- | --- |
| `peak`: slowest close, ms | 457, 459, 440 | 1,983, 430, 426 |
| `peak`: landing p99, ms | 279, 283, 270 | 1,548, 279, 279 |
| `peak`: replicas' CPU-s for a million events | 12.9, 13.4, 11.3 | 13.3, 9.7, 9.7 |
| `quarter-bill`: slowest close, s | 17.8, 9.6, 1.07 | 1.52, 1.25, 1.23 |
| `quarter-bill`: the biller's CPU-s for a million events | 5.3, 3.9, 3.4 | 3.6, 2.6, 2.5 |
| `quarter-bill`: the biller's memory, MiB | 4,343, 3,515, 3,404 | 2,953, 2,878, 2,736 |

So on a quiet machine `quarter-bill` closes no sooner than before: the medians of the last pair were 1.07 and 1.04 s.

## With numbered blocks and abridged transcripts

**The questions.** Does the whole `big-bill` now pass, within its disk, and how long do its closes take when the biller is killed? Do numbered blocks free `big-cell`'s links, and what then holds its close and its failovers? Neither fits one machine.

Each ran twice for its six minutes, with memory touched beforehand. Their results are at the end of this section, and [later runs](2000-a-hundred-thousand-hosts.md) have replaced them in the manual. Times below are of the steady window with the median close.

| | `big-cell`, 8 machines of hosts | `big-cell`, 12 | `big-bill`, 8 | `big-bill`, 10 |
| --- | --- | --- | --- | --- |
| Commit; seed | `18a6777e`; 93002 | `256f892e`; 93004 | `47c40e7a` with numbering on; 93001 | `f08e6c1c`; 93003 |
| **The close; the limit** | **1.9 s; 0.5** | **1.6 s; 0.5** | **5.0 s; 0.7** | **7.4 s; 0.7** |
| Bounds are sent: half, 90%, the last | 326, 410, 1,218 ms | 312, 378, 465 ms | 248, 339, 406 ms | 268, 347, 413 ms |
| The window is sealed | 1,303 ms | 735 ms | 562 ms | 556 ms |
| The biller has read that | 1,253 ms | 697 ms | 1,978 ms | 1,089 ms |
| The bill is committed | 1,905 ms | 1,597 ms | 4,952 ms | 7,382 ms |
| The first biller's machine, over all closes: computing, kernel, stolen, idle | 51, 7, 14, 28% | 44, 5, 29, 22% | 67, 13, 4, 16% | 49, 14, 23, 14% |
| Hosts' machines: idle | 23 to 32% | 27 to 52% | 23 to 58% | 21 to 68% |
| A replica sends at most | 41 MB/s | 37 MB/s | 45 MB/s | 46 MB/s |

**The answers.** `big-bill` passes, and its database peaks at about 10 GB. The links are a third full. The store is no longer what holds a close.

**Why the last were last.**

- In the first `big-cell`, hosts' machines were three quarters busy, and the last bound nearly always came from one of them. Its close of 10.5 s fell while a profiler stopped every process to list its goroutines. With half as many machines again, the last bound came at 0.45 to 0.8 s.
- After a failover, nine tenths of the hosts have landed by 1.8 to 2.7 s. The last take 3.1 to 6.3 s, [because of lost packets](1950-the-tail-of-a-failover.md).
- In the second `big-bill`, a machine of hosts lost 39% of its time, and its holds made the first three closes 23 to 29 s. The others took 2.4 to 7.4 s, and 12.5 just after the takeover.

**What stands in the way.**

- **`big-bill` closes later than in its short run above**, at 3.1 s. The first run's biller read numbered blocks through their tables, at 0.5 µs an event. With [a memo by number](1700-hosts-number-their-sandboxes.md) a profile of the second showed 1.5 µs in all, though the report, which takes the costlier of the two billers, stayed at 2.3. The short run had no save of the state. Saves now come every three or four windows, and PostgreSQL's log suggests that they fell in the two latest closes.
- The last slice takes 0.6 to 1.8 s, and staging the bill 0.9 to 2.9 s, in series, on cores that PostgreSQL shares.
- `big-cell`'s biller takes 0.5 to 0.9 s after the watermark.
- `big-cell`'s leader takes 2.1 cores and each follower 0.7, mostly for messages and not for events.

| The results, in the first and second run | `big-cell` | `big-bill` |
| --- | --- | --- |
| A close with no failure: the median; the slowest | 1.9, 1.6; 10.5, 3.5 s | 5.0, 7.4; 7.7, 29 s |
| With the leader killed; frozen; cut off | 5.0, 3.8; 4.1, 5.2; 5.8, 6.6 s | |
| While hosts reboot | 8.1, 3.8 s | 6.9, 7.7 s |
| With the biller killed | | 6.0, 9.1 s |
| CPU-s for a million events: replicas; the biller | 4.4, 4.5; 3.0, 2.7 | 1.5, 1.4; 2.3, 2.3 |
| Bytes an event | 23.1, 23.4 | 21.6, 21.8 |
| An append with `--ack landed`, p99 | 0.70, 0.37 s | |
| The biller's memory | 4.0, 4.3 GiB | 8.9, 9.0 GiB |

The first `big-bill` passed two healthy hosts, so it does not count. The second `big-cell` also killed every replica for 12 s. The cell was level 18 s after their return, but one close took 45 s, and the next six were late too. The table leaves those out.
