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
