# The figures of releases 0.1 to 0.3

The manual's pages on performance and scale had grown to 7,000 words, with three releases side by side and a commit for each table. A reader could not find the figure to plan with. The manual now has [one short page](../docs/operating/performance.md), and the two pages are kept here as they stood at release 0.3.0, with every run, seed and missed goal.

## Performance

Every figure here is from one machine, unless it says that it is from [separate machines](#on-separate-machines). [Scale](#scale) has the larger workloads.

The machine is a 32-core AMD EPYC virtual machine with Linux and Go 1.26. Three replicas sync to one ext4 disk, with the hosts, the biller (on SQLite)
and the checker beside them, over loopback and under mutual TLS. The hosts' journals are on tmpfs, since hundreds of hosts on one disk measure only that disk.
So no latency here includes a host's own sync.

A figure is of release 0.2.0, and is the median of three runs, with the worst in brackets, unless it says otherwise. A **bold** figure misses its goal.

### Release 0.3.0 beside 0.2.0

Only this section measures release 0.3.0. Each release ran its own simulator, in turn, three times, on an idle 32-core machine with no warm-up. Every run passed the checker and saved all its load.
The cells give each run, in the order of the seeds. Each table names its commit, and fixes made after that commit were not timed.

```sh
plimsoll sim workloads/mass-return.yaml --tls --host-dir /dev/shm --seed 95101   # to 95103
```

| The whole `mass-return`: 972 million events | 0.3.0, at `f9345d0` | 0.2.0 |
| --- | --- | --- |
| Billed and closed, s | 11.1, 12.7, 10.8 | 13.5, 10.9, 11.2 |
| Live events, p99 from due to landed, ms; goal 50 | **79, 91, 81** | **90, 76, 77** |
| Live events, p99 from due to saved, ms | 12.9, 16.4, 13.5 | 12.9, 12.0, 13.3 |
| Largest replica, MiB | 716, 713, 707 | 686, 699, 713 |
| Biller, MiB | 1,121, 1,163, 1,341 | 1,254, 1,408, 1,213 |
| The whole command, s | 118, 118, 113 | 104, 104, 104 |
| Its CPU-s | 2,035, 2,090, 1,901 | 1,820, 1,738, 1,702 |
| The machine's wait for its host's cores, s in all | 5, 30, 3 | 30, 12, 11 |

The return takes as long as it did, and each release's slowest is the run that waited longest for cores. At the median, the whole command takes 13% longer and 17% more CPU, which was not profiled. It includes the hosts' writing of the backlog, and the checker.

This is [`real-hour`](#a-real-hour) cut to a database's first hour, with 71 million events of backlog and one minute of live load before the hour's end. It keeps the 333 hosts, the million sandboxes and the 50,000 events a second.
Each release bills with its own `tally`, on SQLite. The third hour and PostgreSQL were not timed with 0.3.0.

```sh
sed 's/^duration:.*/duration: 80s/; s/span: 2h58m/span: 59m/; s/level_by: 100s/level_by: 40s/' workloads/real-hour.yaml > hour.yaml
plimsoll sim hour.yaml --tls --host-dir /dev/shm --biller-binary "$(command -v plimsoll)" --seed 95401   # to 95403
```

| The first hour of `real-hour` | 0.3.0, at `f9345d0` | 0.2.0 |
| --- | --- | --- |
| From the hour's end to its bill, ms; goal 1,000 | 451, 471, 465 | 436, 422, 420 |
| Until the biller has read the backlog, s | 6.2, 5.8, 9.1 | 8.3, 5.9, 6.0 |
| Live events, p99 from due to saved, ms | 7.5, 6.5, 8.7 | 7.3, 6.4, 6.0 |
| Replicas' CPU-s for a million events, backlog included | 2.2, 2.3, 2.8 | 2.2, 1.9, 1.9 |
| Largest replica, MiB | 715, 716, 714 | 713, 712, 710 |
| Biller, MiB | 1,638, 1,665, 1,662 | 1,643, 1,661, 1,700 |
| The whole command, s | 97, 96, 98 | 96, 94, 95 |
| Its CPU-s | 989, 954, 1,113 | 1,010, 918, 877 |
| The machine's wait for its host's cores, s in all | 6, 1, 9 | 33, 4, 2 |

The hour closes later in every pair, and about 40 ms later at the median. The replicas' median CPU is about a quarter higher, though the runs overlap. Neither was profiled.

The next two have 50,000 events a second, ids and 200 ms of clock skew. With 4,000 hosts, the leader is killed, frozen and cut off. In the second, one of 333 hosts is paused for 10 s, and the leader is killed meanwhile.

```sh
sed 's/^hosts:.*/hosts: 4000/; s/^duration:.*/duration: 23s/; s/at: 10s/at: 6s/; s/at: 25s/at: 12s/; s/at: 40s/at: 18s/; s/for: 5s/for: 3s/' workloads/failover.yaml > skew.yaml
sed 's/^duration:.*/duration: 23s/; /do: cut/d; s/at: 25s, for: 5s, do: pause, target: leader/at: 6s, for: 10s, do: pause, target: host/' workloads/failover.yaml > paused.yaml
for w in skew paused; do plimsoll sim $w.yaml --tls --host-dir /dev/shm --seed 95201; done   # to 95203
```

| Workload | Figure | 0.3.0, at `56cfc20` | 0.2.0 |
| --- | --- | --- | --- |
| 4,000 hosts | The slowest close, s; goal 1.5 | **3.13, 2.87, 2.88** | **2.05, 1.79, 1.97** |
| | Slowest steady close, ms | 520, 549, 522 | 610, 553, 510 |
| | Longest stop of the watermark, s | 1.23, 1.15, 1.41 | 1.73, 1.57, 1.74 |
| | Landed, p99, s | 1.47, 1.23, 1.28 | 1.69, 1.46, 1.47 |
| | Replicas' CPU-s for a million events | 79, 81, 79 | 92, 82, 79 |
| | The whole command, s | 52, 50, 50 | 36, 36, 33 |
| A paused host | The slowest close, s | 10.1, 10.1, 10.1 | 10.1, 10.1, 10.1 |
| | Until `held_by` names the host, s | 2.1, 2.1, 2.1 | 2.1, 2.1, 2.1 |
| | Other hosts' events landed, p99, ms | 258, 473, 319 | 416, 285, 340 |
| | The whole command, s | 31, 31, 31 | 29, 29, 29 |

**With 4,000 hosts and a failing leader, the slowest close is about a second later than in 0.2.0**, though the watermark's longest stop is shorter. That command also takes 14 to 17 s longer for the same 23 s of load.
Neither was profiled. In both releases there was one election for each fault of the leader.

#### Closes and local ids

A close waits for its events' names, and every local id [ships a hash](../docs/reference/journal.md#local-ids). The figures at `56cfc20` were measured without either, so those with 4,000 hosts may be too good. These have 333 hosts and 50,000 events a second.

```sh
sed 's/^duration:.*/duration: 25s/' workloads/peak.yaml > peak.yaml
(sed 's/^duration:.*/duration: 10s/' workloads/peak.yaml; echo 'local_ids: true') > local.yaml
sed 's/^duration:.*/duration: 23s/; s/at: 10s/at: 6s/; s/at: 25s/at: 12s/; s/at: 40s/at: 18s/; s/for: 5s/for: 3s/' workloads/failover.yaml > failover.yaml
for w in peak local failover; do plimsoll sim $w.yaml --tls --host-dir /dev/shm --seed 95301; done   # to 95303
```

| Workload; commit of 0.3.0 | Figure | 0.3.0 | 0.2.0 |
| --- | --- | --- | --- |
| `peak`; `f9345d0` | Close, p50, ms | 406, 401, 403 | 399, 391, 387 |
| | The slowest close, ms | 428, 444, 440 | 432, 426, 438 |
| | Landed, p99, ms | 44, 43, 43 | 45, 43, 43 |
| | Replicas' CPU-s for a million events; goal 20 | **34, 34, 33** | **37, 32, 32** |
| | Largest replica, MiB | 662, 626, 636 | 582, 623, 592 |
| | The whole command, s | 34, 34, 34 | 32, 31, 31 |
| | Its CPU-s | 258, 251, 254 | 244, 235, 237 |
| With local ids; `26bad91` | Close, p50, ms | 393, 401, 401 | 385, 387, 389 |
| | Replicas' CPU-s for a million events; goal 20 | **38, 35, 38** | **25, 24, 26** |
| | Largest replica, MiB | 517, 482, 496 | 312, 316, 351 |
| A failing leader; `26bad91` | The slowest close, ms; goal 1,200 | 1,016, 918, 848 | 713, 967, 737 |
| | Longest stop of the watermark, ms | 950, 874, 831 | 689, 981, 703 |

The median close is about 10 ms later than in 0.2.0. In `peak`, the largest replica and the whole command's CPU are each 7% higher. **With local ids, the replicas take about half as much CPU and memory again.** None of this was profiled. [The journal](bugs/bug-354-closed-without-names.md#what-it-cost) has the other figures of the runs at `26bad91`.

### A real hour

The time from an hour's end to its committed bill, with a million running sandboxes of 20,000 tenants, in [the third hour of a database](../workloads/README.md#a-real-hour).

```sh
plimsoll sim workloads/real-hour.yaml --tls --host-dir /dev/shm --biller-binary plimsoll   # add --postgres, and --db-delay 7ms
```

Both billers run as plain `tally` and take turns, one simulation at a time. The goal is 1 s in the worst run.

| Database | Where | Release 0.2.0 | Release 0.1.0's biller |
| --- | --- | --- | --- |
| PostgreSQL, 7 ms away | The idle machine; `f6543b9`, seeds 91001 to 91003 | 520 ms (606) | 54.0 s (54.5) |
| PostgreSQL | Eight cores of a busy machine; `14ae7ee`, seeds 92001 to 92003 | 545 ms (651) | 7.8 s (10.4) |
| SQLite | The same; seeds 93001 to 93003 | 442 ms (459) | 3.9 s (4.7) |

Every run of 0.2.0's biller passed the checker. In the first row it peaked at 1,693 MiB. In one run of each of the other rows 0.1.0's had not caught up 20 s before the end, so its 10.4 and 3.6 s may include some of that.

About 390 ms of a close is the wait for the watermark, with 200 ms of clock skew. The last second's slice then takes 70 to 90 ms, and the commit 10 ms on SQLite or 70 ms at that distance.
`go test ./internal/biller -run '^$' -bench HourEnd/CASE -benchtime 1x` times the biller's share alone.

These have PostgreSQL 7 ms away, and passed the checker. The first is three runs on the eight busy cores, and the others are single runs of `f6543b9` on the idle machine.

| Case | Goal | Release 0.2.0 |
| --- | --- | --- |
| A dropped connection (`--db-drop 7s`) | 3 s | 660 ms (889) |
| A million tenants (`real-hour-tenants`): 961,000 rows, in 2,013 MiB | 3 s | 1,344 ms |
| The biller is killed 2 s before the end, and started a second later | Does not read the hour again | 1,573 ms; 11.8 s on the eight busy cores, at `e0b0859` |
| One of two billers is killed 2 s before the end | The same | 578 ms; the other had made the last commit |

A close is later if an event in the last seconds makes the biller [read renews again](../docs/billing/rules.md#adjustments), since it scans the cell's log for them. After a stall, it includes billing all that the stall held back.

| Written in a day, scaled from short runs | Goal | SQLite | PostgreSQL, with its log |
| --- | --- | --- | --- |
| Provisional rows | 5 GB | 1.2 GB | 3.8 GB |
| Checkpoints of a million sandboxes, before the database's overhead | | 40 GB | 40 GB |

[The journal](203-the-last-second.md) has the methods, and each run.

### The mass return

300 hosts come back at once, while 333 others send 95,000 events a second. Commit `d4861ce` took turns with release 0.1.0 on an otherwise idle machine, with seeds 90731 to 90733.
Every run passed the checker and saved all its load. The first round, which has most of the worst runs, was slowed by the machine's host. [The journal](209-a-biller-that-keeps-up.md#beside-the-release) has each one.

```sh
sed 's/^duration:.*/duration: 12s/; s/return_at: 5s/return_at: 2s/' workloads/mass-return.yaml > cut.yaml
plimsoll sim cut.yaml --tls --host-dir /dev/shm --seed 90731
```

| Six hours without ids: 972 million events | Goal | Release 0.2.0 | Release 0.1.0 |
| --- | --- | --- | --- |
| Billed and closed | | 10.5 s (10.7) | 9.9 s (13.8) |
| Landed, read and decoded | | 10.3 s (10.6) | 9.0 s (13.5) |
| The oldest hour's share of the time to bill | 22% | **24%** (26%) | 31% (37%) |
| Live events, p99 from due to landed | 50 ms | **89 ms** (89) | 95 ms (156) |
| Largest replica | 1,024 MiB | 713 MiB (716) | 689 MiB (692) |
| Biller | 2,048 MiB | 1,268 MiB (1,299) | 1,245 MiB (1,288) |

The same for `mass-return-ids`, with `duration: 10s`:

| One hour with ids and labels: 162 million events | Goal | Release 0.2.0 | Release 0.1.0 |
| --- | --- | --- | --- |
| Billed and closed | | 7.6 s (10.3) | 7.4 s (9.7) |
| Landed, read and decoded | | 7.5 s (10.3) | 7.1 s (9.3) |
| The oldest window's share of the time to bill | 22% | **25%** (37%) | 28% (36%) |
| Live events, p99 from due to landed | 50 ms | **83 ms** (114) | 177 ms (228) |
| Largest replica | 1,024 MiB | 716 MiB (716) | 710 MiB (712) |
| Biller | 2,048 MiB | 593 MiB (659) | 659 MiB (695) |

The bill follows the checker's reading by at most 0.2 s, so the limit is landing and reading. **Those take 6 to 15% longer than in release 0.1.0**, and the cause is not known.
Live load is cut short, so most of it falls within the return. With ids it can end before the return does.

#### The biller

The biller takes 50 to 56 CPU-s for the 972 million events, TLS and decoding included (`613bf0d`, three runs). Sandboxes that live 90 s, and not 17 minutes, cost about 60% more.
This is where that time goes, in [a replay](209-a-biller-that-keeps-up.md#method) with those short lives and no network:

| Part | Share |
| --- | --- |
| Folding events into steps | 35% |
| Billing the steps, of which the rules are 2 | 27% |
| Decoding blocks | 19% |
| Packing the archive | 9% |
| Writing to SQLite | 6% |

`go test ./internal/biller -run '^$' -bench Window/CASE -benchtime 1x` gives the CPU time of each stage.

| `short-lives` at `613bf0d`, seeds 88410 to 88412 | Goal | Result |
| --- | --- | --- |
| Billed | 1.5 times the reading | **8.4 s** (8.8), which is 1.65 times (1.70) |
| Read by the checker | | 5.1 s (5.2) |

Unlike that commit, the biller bills such a backlog in slices as it is read, which has not been timed on an idle machine. Release 0.1.0's biller took 15.5 s (18.0) in an earlier series.

With a million running sandboxes the biller stays within a `--memory` of 1 GiB, and **overshoots 512 MiB by a sixth**. Those are [single replays](210-sandboxes-that-do-not-fit.md), which count only Go's memory.

One tenant's 745 hours among 20,000 tenants take 88 ms on SQLite and 75 ms on PostgreSQL as `bills` reads them, and 51 and 64 ms through the view. The goal is 200 ms.
These are single runs on a busy machine, of `go test ./internal/biller/billdb -run '^$' -bench Month`.

#### On separate machines

The same 972 million events, with labels, from cold journals on disk and under TLS. Three replicas and the biller have 8 cores each, the checker 4, and the hosts share 10 or 12 machines of 4.
They are [virtual machines joined by tunnels](#scale), and one of the replicas was about half as quick as the others. Every run passed the checker, which read afterwards.

```sh
plimsoll sim workloads/mass-return-local.yaml --seed 77131 --tls --ca-dir ca --machines … --index … --start … --record …
```

| | Goal | Release 0.2.0 | Each run | Release 0.1.0 |
| --- | --- | --- | --- | --- |
| `mass-return-local`, billed | 25 s | 21.3 s (23.6) | 21.3, 23.6, 18.5 | 83.8 s, in one run with no ids |
| Its live p99 | 150 ms | 118 ms (**393**) | 100, 393, 118 | 134 ms |
| `mass-return-full`, which ships the ids, billed | | 61.0 s (104.1) | 59.7, 61.0, 104.1 | 130 s, [on other machines](#results) |
| Its rate, against the ceiling of 266 MB/s | 75% | 120% (**70%**) | 326, 319, 187 MB/s | |
| Its live p99 | 150 ms | 81 ms (142) | 81, 81, 142 | |
| Its events a second, against PostgreSQL's | 3 times | Over 6 (over 4) | 16.3, 15.9, 9.3 million | |

- The worst run in each row is the one that the slow replica led.
- The ceiling is that of a program that only sends blocks to every replica and syncs them. It ran once, for 14 s, and its replicas took 266, 271 and 326 MB/s, so it is a rough figure. Through the leader alone it got 83.
- [PostgreSQL with two standbys](../bench/README.md#postgresql-on-several-machines) ran once, on one hour of such a backlog, with the slow machine as primary. After 70 s it had not finished, which is under 2.3 million events a second. Other runs then disturbed it, so the ratio is only a lower bound.
- The runs with local ids shipped no [hashes](../docs/reference/journal.md#local-ids), which in 0.3.0 add nine bytes an event, here and on a replica's disk. They have the throttle of `b949c64`, and those that ship them are of `2678000`, before it. Live load was cut to about the return's length. [The journal](212-a-return-on-separate-machines.md) has every run, and what disturbed each.

#### Over capped paths

`bench/paths.sh` runs a return in network namespaces on one machine, with 20 MB/s between each pair and 60 into each. These are 25 million events with ids, 507 MB, for which the caps allow 8.7 s.
The first row is of `d4861ce`, in turn with release 0.1.0. The others are single runs on a busy machine, of `a63bf4c` and of `2f299f2`.

| Scenario | Billed, with [fan-out](../internal/store/flow/README.md) | Before it |
| --- | --- | --- |
| No fault | 10.8 s (10.8) | 26.5 s (27.4) |
| A follower is dead; is slow | 10.8; 17.5 s | 26.8; 27.5 s |
| The leader is killed at the peak | 13.7 s | 27.7 s |
| Five replicas | 11.4 s | 27.5 s |

With no fault the backlog was read, ids included, in 12.8 s (13.0), and from PostgreSQL over the same paths in 36.3 s (36.4). Live p99 was 492 ms (496), since [each block takes five times as long](213-live-events-over-capped-paths.md) as on the real paths.

#### Against other systems, for release 0.1.0

On one machine the peers have not been run since. In 0.2.0 landing and reading take 6 to 15% longer, so **later releases' ratios are probably lower than these**, and the goal with ids is 2.5.
PostgreSQL 18.6 and NATS JetStream 2.15.3 carry only the backlog, with no live traffic and no biller. [bench/](../bench/README.md) has the commands and the other differences.

| Million events a second, landed and read | Plimsoll 0.1.0 | Peer | Ratio |
| --- | --- | --- | --- |
| Six hours without ids, no TLS; PostgreSQL with 64,000 compressed events a row | 126 | 35 | 3.6 |
| One hour with ids, no TLS; the same | 27 | 12 | **2.3** |
| One hour with ids, under TLS; the same | 22 | 14 | **1.6** |
| One hour without ids, no TLS, on an earlier build; PostgreSQL with Plimsoll's blocks | 87.6 | 96.0 | **0.91** |
| The same; NATS with Plimsoll's blocks | 87.6 | 41.5 | 2.1 |
| The same; NATS with 64,000 compressed events a message | 87.6 | 22.5 | 3.9 |

So the lead over PostgreSQL came from the encoding, and not from the store. [The journal](182-the-figures-of-the-first-release.md) has the worst runs and the commits.

### The steady state, and failover

333 hosts send 50,000 events a second, with ids, labels, 200 ms of clock skew and one-second windows, while the leader is killed, frozen and cut off. Commit `73c42b3` took turns with release 0.1.0 on an
otherwise idle machine, with seeds 91701 to 91703. The workload is `failover` with `duration: 23s`, and its faults at 6, 12 and 18 s, for 3 s each. Every run passed the checker.

| | Goal | Release 0.2.0 | Release 0.1.0 |
| --- | --- | --- | --- |
| From a window's end to its bill: the slowest before any fault | 1 s | 426 ms (438) | 406 ms (408) |
| The slowest of all | 1.2 s | 950 ms (**1,303**) | 918 ms (942) |
| Longest stop of the watermark | | 717 ms (825) | 821 ms (899) |
| Landed, p50 | | 28 ms (29) | 24 ms (25) |
| Elections | 3 | 3 (3) | 3 (3) |
| CPU of all replicas for a million events, failovers included | 20 s | **35.6 s** (37.4) | 37.9 s (41.8) |
| Largest replica | 1,024 MiB | 608 MiB (661) | 651 MiB (672) |

In the worst run the watermark stood for only 717 ms, so the rest of that close was the biller's. It was not profiled.

These are single runs of the whole `failover` at `33132d7`, on [27 separate machines](#the-fleet-with-grants), with 8 cores for each replica and the biller. Each passed the checker, with three elections for its three faults.

| Hosts; seed | Goal | The slowest close | Longest stop of the watermark | Slowest steady close |
| --- | --- | --- | --- | --- |
| 333; 77104 | 1.2 s | 0.84 s | 0.69 s | 0.49 s |
| 4,000; 77103 | 1.5 s | **2.1 s** | 1.3 s | 0.61 s |
| 12,000; 77105 | 3 s | **10.0 s** | 3.6 s | 0.91 s |

With 12,000 hosts the largest replica took **1,251 MiB**.

With no faults (`peak` for 18 s, at `0d22a56`, not beside release 0.1.0), the replicas took **30.4** CPU-s a million (31.6), with a p99 of 43 ms (44) from due to landed. The goals are 20 and 50.
The leader is over half of that. In a profile on a busy machine, 28% of its time went on reading and checking batches, 17% on sending acknowledgements and 17% on its loop. [Packing](11-packing.md) adds 2 to 3 CPU-s on each replica.
[The journal](218-what-a-beat-costs.md) has what a slower beat and later acknowledgements would save.

These are single runs on four cores of a busy machine:

| | Goal | Result |
| --- | --- | --- |
| Bytes an event on a replica after ten minutes of `peak`, with windows of a minute | 27 | **30.1** |
| The same with [local ids](169-local-ids.md), without the nine bytes of each [hash](../docs/reference/journal.md#local-ids) | 12 | 8.6 |
| The leader of [4,000 idle hosts](170-hosts-that-rest.md) (`idle-cell`), over 20 s | 0.3 cores | **0.37** |
| What it writes in a day, in whole pages, before packing | 10 GB | 4.3 GB |

Neither run for the bytes had TLS, and the one with ids overloaded its cores. That made batches larger, which packs better, and left 345 of its 898 MB unpacked.
In the failover runs, packed segments had about 25 bytes an event, which would make about 26 after ten minutes. That is an estimate.

### Dead hosts

40 of those 333 hosts die at once, and [the rescuer](../docs/operating/rescue.md) adopts them, with `--at-once 40` and a program that answers at once. Commit `2f6f77e`, with seeds 911 to 913, on a machine that was busy with other work:

```sh
go run ./cmd/plimsoll sim workloads/dead-hosts.yaml --tls --host-dir /dev/shm --seed 911
```

The overdue windows were billed 0.81 s after `--after` (1.39 s in the worst run). The goal is 5 s.
In one run of [the whole fleet](#the-fleet-with-grants), where other windows were late too, it took **11.7 s**.

One hour of `unattended`, with random faults and no operator (a build just before `cb866f0`, seed 88213, a busy machine), billed 7,098,675 events in 723 windows. They closed in 0.83 s at the median, 13.0 s at p99 and 17.7 s at worst.

### Closing by tenant

`go test ./internal/biller -run '^$' -bench StallByTenant` runs the biller alone on SQLite, while one tenant in a hundred is held.
One run on 6 cores of a machine that was busy with other work, at commit `4278c56`; the second row is the worst of three on 8 cores, at `1acf608`:

| Stall | From a window being final to its commit | Memory, of `--memory` |
| --- | --- | --- |
| Six hours of 10 s windows: 10,000 sandboxes, 2,000 tenants | 11 ms (59 ms at worst) | 128 of 167 MiB |
| Two windows of an hour: 200,000 sandboxes that live ten minutes, 20,000 tenants | 0.57 s at worst | 527 of 909 MiB |

These are single runs under TLS, on [27 separate machines](#the-fleet-with-grants). The checker passed in each.

| Workload | Rows within 5 s; goal 99% | Their running time; goal 70% | p99 of tenants not held; goal 5 s | p99 of a new grant; goal 100 ms |
| --- | --- | --- | --- | --- |
| `never-whole`, seed 77101 | 99.66% | 72.7% | 3.1 s | 15 ms |
| `fleet` with grants, cut short, seed 77106 | **15.1%** | **10.5%** | **23.2 s** | **463 ms** |

In `never-whole`, whole windows closed after 75 s at the median and 196 s at worst. Without grants, every tenant would have waited that long.
In `fleet`, most windows closed late even while no host was away.

### One agent and one reader

`go -C bench run ./interfaces --data ids --events 30000 --no-backlog` gives these at its larger size, without TLS and with the journal on the disk. For a day of ids, add `--remembered 13000000 --grants`.
Release 0.1.0 and `124f484` took turns three times, on six cores of a busy machine whose disk was shared. Each figure is the median, with the worst in brackets. The goal is to be no slower, even with a day of ids.

| Thousand events a second | Release 0.2.0 | With a day of ids, and grants | Release 0.1.0 |
| --- | --- | --- | --- |
| Go, 8 writers of 1,000 | 1,634 (1,537) | **864** (850) | 1,612 (1,435) |
| HTTP, 1 client of 1,000 | 370 (329) | **243** (223) | 342 (314) |
| HTTP, 4 clients of 1,000 | 805 (692) | **468** (421) | 759 (641) |
| HTTP, 64 clients of 1 | **28** (27) | **23** (18) | 29 (29) |
| HTTP, 1 client of 1,000 CloudEvents | 280 (264) | **207** (201) | 270 (270) |
| The agent's peak, MiB; goal 64 | 45 (45) | 56 (56) | 48 (49) |

Batches are level with release 0.1.0: its own runs differ by more than the two do. Single requests were slower in two turns of three, and a commit makes six writes where it made two.
A day of ids misses the goal by 21 to 46%. Their filters are [held to 12 MiB](244-garbage-and-the-collector.md), so many new ids cost a read, and the collector has less room.

Two readers took turns with release 0.1.0 on the idle machine, before `62062c6`:

| Thousand events a second | Release 0.2.0 | Release 0.1.0 |
| --- | --- | --- |
| Go stream, 8 decoders | 18,400 (18,300) | 19,400 (18,900) |
| `journal verify` | 6,800 (6,500) | 7,000 (6,000) |

The other readers, in two runs of `df6ceb0`:

| Million events a second, of 1.8 million recent ones | Release 0.2.0 |
| --- | --- |
| JSON pages of 10,000; of 1,000 | 2.3 and 2.6; 1.4 and 1.5 |
| `read` as JSON Lines; CSV | 3.6 and 3.7; 3.4 and 3.7 |
| `read` as CloudEvents; Parquet | 2.7 and 2.8; 1.7 and 1.9 |
| Scanned by `read --sandbox`; `--tenant` | 13.2 and 13.9; 11.5 and 13.0 |
| `journal dump` | 2.4 and 2.6 |

Release 0.1.0's Go stream gave 30, and its `journal verify` 8.8.

### History

Release 0.1.0 wrote the log: 27 million events in nine minutes at 50,000 a second, from 290 uneven hosts and 7,000 tenants, with windows of
a second and one host cut off for 300 s. It packs to 550 MiB in 38 segments. Each release then served a copy, in turn, three times. Three replicas and the
client shared six cores of a 32-core EPYC with other busy programs, and the files were cached, so the replicas' CPU time is the steadier figure. Both
releases gave the same output, or the same count and digest.

| | Release 0.1.0 | Release 0.2.0 | Goal |
| --- | --- | --- | --- |
| `read --sandbox`, found throughout | 2.0, 3.5, 2.2 s; 3.6 to 3.9 CPU-s | 1.9, 0.9, 1.4 s; 0.7 to 1.4 CPU-s | |
| The same, found nowhere | 1.8, 4.1, 2.3 s; 3.1 to 3.5 CPU-s | 0.5, 0.5, 0.4 s; 0.1 CPU-s | |
| `read --window`, early in the stall | 15.5, 18.8, 10.1 s | 0.4, 0.3, 0.3 s | |
| A biller's Go stream, million events/s | 1.6, 0.8, 1.5; 30 CPU-s | **9.5**, 10.5, 13.3; 2.1 to 2.8 CPU-s | 10 |
| An emptied replica serves again | 37, 32, 26 s | 1.6, 1.7, 1.5 s | |
| Its most disk, beside its peers' 551 to 556 MiB | 1,073, 1,096, 1,076 MiB | 551, 572, 551 MiB | About theirs |
| A window query beside 500 searches by tenant | 8.9 s or more, in six runs | p50 8 to 17 ms; p99 65 to **118** ms; worst **181** ms | 100 ms |
| From an append to its landing beside them, p50; worst (25 ms; 46 ms without) | 140 to 189 ms; 553 ms | 31 to 46 ms; 151 ms | |
| Bytes an event in JSON pages | 353 | 353, or 65 with gzip | |
| Catalogs | | 0.18 bytes an event | |

**A day at peak was not stored, so its search is an estimate.** Passing a day's 8,639 cached catalogs took 0.5 s, in one run of
`go test ./internal/store/feed -run '^$' -bench ADay`. A sandbox that lives 17 minutes is in about twice as many segments as above, which makes 2 to 4 s against a goal of 5.
One that lives all day is in every segment, and takes minutes.

### Late events

Both logs are of `peak` with `stamp_first: {share: 0.02, max: 1500ms}`. "Before" is the biller without [the renews that a late event overtakes](247-what-a-late-event-overtakes.md).
The two took turns, beside three replicas on eight cores of a 32-core EPYC with other busy programs.

| | Before | After |
| --- | --- | --- |
| A new `tally` on 4.5 million events, from a run of 90 s in which appends took up to 52 s | 6.4, 7.2, 7.4 s | 2.8, 3.2, 3.0 s |
| The same, with the machine saturated | 10.0, 13.4, 9.8 s | 8.0, 6.3, 5.5 s |
| Its readings of the cell for hidden renews | 427 | 8 |
| Billing one of its windows, p50; worst | 41, 52, 47 ms; 225 ms | 9, 9, 8 ms; 112 ms |
| Its peak memory, in six runs | 350 to 530 MiB | 424 to 598 MiB |
| Readings in a live run of 30 s, with 30 hosts at 20,000 events a second | 100, 95, 92 | 2, 0, 1 |
| Its median close, nearly all of it the hosts' holds | 1,516, 1,540, 1,507 ms | 1,499, 1,507, 1,499 ms |
| `go test ./internal/biller -bench 'Window/backlog$'`, CPU-s to fold and bill | 4.3, 4.8, 4.3 | 4.1, 4.5, 5.1 |

The rows and adjustments from the stored log were the same in every run. The log under [History](#history), of which the earlier biller closed at most 317 of 542 windows in the 20 s that
release 0.1.0 took for all, has not been billed again.

**One event that is minutes late can miss the goal of 100 ms more for a close.** If it falls among a step's hidden renews, and comes in a window's last seconds, the close waits for a search of that whole step.
That has not been timed in a real hour. A search for one sandbox through nine minutes at peak takes 0.9 to 1.9 s, and a step can last an hour.

## Scale

**The figures on this page are release 0.1.0's unless they say otherwise**, as are the goals. Release 0.2.0 bills the same mass return on such machines in 61 s, or 21 s with local ids: see [Performance](#on-separate-machines).

These are runs of [the simulator](../workloads/README.md#several-machines) under mutual TLS. Each figure is from one run, and [the journal](182-the-figures-of-the-first-release.md#builds-for-separate-machines) has the commits and seeds.

The machines are AMD EPYC virtual machines with 4 GiB a core, whose speed varies by up to a factor of two. User-space tunnels join them, with a round trip of 2 ms, and use the machines' own cores. Eight plain TCP streams to each of two followers at once carried 201 and 263 MB/s. Replicas sync to their own disks. Hosts' journals are in memory, except in `mass-return-full`.

```sh
plimsoll sim workloads/one-big-cell.yaml --seed 48213 --tls --ca-dir ca --machines … --index … --start … --record …
```

### Results

The checker passed in all four.

| Workload | Result | Goal |
| --- | --- | --- |
| [`mass-return-full`](plots/mass-return-full.svg): 972 million events with ids, from cold journals on disk | Read in 127 s and billed in 130 s, the first hour in 26 s. That is 155 MB/s. Live hosts: 122 ms p99 to land. | 180 s: met. 70% of the link: 77% of the slower link, but 59% of the faster, which is all that a majority needs. |
| [`one-big-cell`](plots/one-big-cell.svg): 4,000 hosts, 600,000 events/s | Steady close 0.45 s p50, 0.54 s p99, of 120 windows. Landed in 237 ms p99. No election. | 1 s: met |
| [`fleet-10x-cell`](plots/fleet-10x-cell.svg): 3,333 hosts, 500,000 events/s | 81 million events of backlog were read in 12 s and billed in 30 s. Steady close 0.64 s at most, of 7 windows. One election, for the leader that was killed; the watermark then lagged by 5 s. | 1 s: met |
| [`fleet`](plots/fleet.svg): 4,000 hosts in 12 cells, 600,000 events/s, one biller | The backlog was read in 48 s and billed in 88 s. The biller was level with live traffic 120 s after the return. Steady close 0.72 s p50 and 14.9 s at most, of 6 windows; the four after it was level took 0.53 to 0.80 s. | 1 s: **missed**, until the biller had caught up |
| The same run's three dead hosts | Named within 0.29 s. Their windows closed 0.40 s after the adoption began. | 5 s and 2 s: met |

`fleet` was cut from five minutes to 200 s, with its leader killed at 140 s and its hosts at 170 s, and also had the faults below. It ran on 67 machines: replicas with 3 cores, a biller with 8, checkers with 1, and 18 for hosts with 4. The others ran on 17: replicas and a biller with 8 cores, a checker with 4, and 12 for hosts with 4.

### The fleet with grants

These two are of release 0.2.0, on 27 machines: four with 8 cores and the rest with 4. The 36 replicas are spread over all of them. One also has the biller, twelve a checker, and the other 14 have the 4,000 hosts, with journals in memory.
Each ran once, and passed the checker. [Performance](#closing-by-tenant) has the share of tenants that closed early.

| Workload | Result |
| --- | --- |
| `never-whole`, at `c2e0159` | Live events landed in 39 ms p99. One election, for the leader that was killed. |
| `fleet` with `grants: true` and `tally --by-tenant`, at `33132d7` | 162 million events of backlog were billed in 12.0 s. Then the steady close was **8.3 s p50 and 23.2 s at most**, against a goal of 1 s. Live events landed in 3.3 s p99, and **two of three elections were needless**. |

`fleet` was cut to 130 s and one hour of backlog, with its leader killed at 75 s and 40 hosts at 100 s. With six hours, one machine had not written its backlog by the start.
The hosts' machines also ran replicas, and were nearly saturated. Whether that or the biller made the closes late is not known.

### Faults from outside

Each hit a different cell of the `fleet` run.

| Fault | Elections | The watermark's greatest lag |
| --- | --- | --- |
| The leader's machine loses power for 5 s | 1 | 1.0 s |
| The leader is partitioned from everything for 7 s | 1 | 1.9 s |
| The leader has 20 ms of delay and 2% loss for 12 s | 0 | 2.6 s |
| The leader's machine is destroyed, and replaced by an empty one | 1 | 1.7 s |
| The leader is killed, by the workload | 1 | 1.2 s |
| A machine with hosts of several cells has its clock put an hour ahead | 0 | No event was moved |

The other seven cells held no election, and lagged by at most 0.74 s while they had no dead host.

One cell of `fleet` with three hours of backlog also ran alone, on seven machines with 20 cores. Its 40 million events were read in 5.7 s,
and windows closed in 0.42 s p99. Live events landed in 129 ms p99, and a few took 2 s, for no known reason. In the second run all three replicas lost power
late in the return. Live events then waited up to 3 s, and the checker passed.

### Ten times the fleet

`fleet-10x` has run once at full size, on 1,000 machines, and **failed P8**: one watermark stood for 5 s with no reason. All 2.77 billion events landed and were billed once, but the return took up to 295 s, no window closed steadily, and one cell had three elections too many ([plot](plots/fleet-10x.svg)). That build had almost none of today's [flow control](../internal/store/intake/README.md).

- **Shown since:** one of its twelve cells, at the same size and with the same faults, passes and meets the goal (`fleet-10x-cell` above). [The journal](74-overload.md) has the causes.
- **Not shown:** twelve such cells together, or a cell whose hosts are spread over 940 machines and not 12. The stall itself was never reproduced, though a bound that stands now always has a reason.

### Limits

- **Hosts in a cell.** 4,000 is the most that has met the goals. With 7,000 on one machine, under TLS and with two cores a replica, the checker passed, and a failover held the watermark back by 15 s. With 16,000 under TLS and 100,000 events/s, all on 26 cores of one machine, the checker passed and a killed leader cost one election. But windows closed in 3.7 s p50, the failover held them back by 18 s, and a replica took 1.4 GiB.
- **Failover in a large cell** takes [seconds](#the-steady-state-and-failover). With release 0.2.0, 4,000 hosts on one machine and four cores for each replica, a killed leader held one close back for 3.7 s (median of three; worst 3.8), against a goal of 1.5. [Without spare connections](164-a-connection-to-every-replica.md#with-4000-hosts) it was 6.4 s (6.9).
- **Exporting packed history** whole is [slower](../reader/README.md#figures) than billing or searching it. A replica keeps three packed segments open, each of which can take over 100 MB, and [scans take turns](../docs/reference/exports.md#searching).
- **One biller for many cells** is the slowest part of a return. Give cells their own billers if that matters.

### Sizing

From the runs above, for one cell whose events have ids and three labels. They are release 0.1.0's. Cores are the whole machine's, TLS and tunnel included.

| Hosts | Events/s | Each replica | Cores that the leader used | Leader's network, out | Disk a day, each replica | Biller |
| --- | --- | --- | --- | --- | --- | --- |
| 333 | 50,000 | 3 cores, 1 GiB | 1.8 | 20 MB/s | 110 to 200 GB | For 12 such cells: 3 to 4 cores, 1.8 GiB |
| 3,333 | 500,000 | 8 cores, 2 GiB | 3.9 | 71 MB/s | 1.1 to 2 TB | 1 core; 3.2 GiB during a return, of a budget of 4 |
| 4,000 | 600,000 | 8 cores, 2 GiB | 4.0 | 82 MB/s | 1.3 to 2.4 TB | 1.1 cores, 1 GiB |

- Disk is scaled from runs of minutes, at 25 to 46 bytes an event. The higher figure has segments that were not yet packed.
- A backlog takes 20 bytes an event with ids.
- The leader of 4,000 hosts took about 84,000 TCP segments a second, and sent 130,000.

### Soak

`soak` ran one cell for 70 minutes across a real hour boundary, on one busy machine without TLS. It passed the checker with 41.7 million events, and seven elections for seven killed leaders. Windows closed in 0.44 s p99. A replica levels off at about 100 MiB of disk and 700 MiB of memory, which is the limit that it sets for its collector ([plot](plots/soak.svg)).

## The archiver

A cell's peak is 50,000 events a second. These are single runs, on release 0.2.0, of `go -C bench run ./interfaces --archive --data D --events N`, on six cores of an EPYC that other work had overloaded, with all files in memory. So trust the CPU times more than the rates. The archiver's figures cover both the window and its log.

| One window of | Archiver | Its CPU-s for a million | `verify` | Restore | Bytes an event: Parquet, log |
| --- | --- | --- | --- | --- | --- |
| 180 million with ids, in large batches: an hour at peak | 90 s, 290 MiB | 0.95 | 12 s, 693 MiB | 1.6 s | 18, 15 |
| 1 million with ids, one to a batch (`--hosts 400 --batch 1`) | 2.6 s, 139 MiB | 2.5 | 0.25 s | 0.14 s | 23, 40 |
| 3 million `odd`, each with a new sandbox, to Garage on loopback | 13 s, 434 MiB | 2.6 | 2.7 s | 0.8 s | 42, 47 |

So the peak takes about an eighth of a core. The replica's part has not been measured. At 40 bytes an event, 48 hours of log at peak are 350 GB, and a restore takes as long as fetching them does.

## Opening a long log

Old segments are listed a thousand to a *shelf*, a file that is read on demand, so the retained log
costs almost nothing to open or keep. `go test ./internal/store/seglog -run '^$' -bench LongLog -benchtime 20x`,
on a shared 32-core EPYC:

| Segments | Opening the log | Its memory | A commit that starts a segment |
| --- | --- | --- | --- |
| 600 | 2.4 ms | 0.07 MiB | 7.0 ms |
| 60,000 | 0.8 ms | 0.08 MiB | 3.4 ms |
| 600,000: about five weeks at 50,000 events/s | 1.8 ms | 0.18 MiB | 2.8 ms |

A whole replica serves again after 0.5 to 0.8 s, most of it an election, whether its log is empty or has

## Fresh seeds before release 0.2.0

Fresh seeds, on the commits up to `ed5f411`, before release 0.2.0, with faults mended between batches:

| Test | Seeds | Failed | Still fail | From commit `69aeffa` on |
| --- | --- | --- | --- | --- |
| `TestP1ToP8` | 288,000, from 15,000,001 | 25 | None | 24,000, and none failed |
| `TestP10` | 36,000, between those | 3 | None | 3,000, and none failed |
| `TestP7AndP9` | 500, from 15,900,001 and 15,910,001 | 2 | None | Not run |
| `TestP10Bills` | 250, the same | 3 | None | Not run |

That is about 1,300 simulated hours. [The journal](235-two-hundred-thousand-seeds.md) has each failure and its cause. About one seed in 12,000 failed, and late batches still found some, so expect further seeds to find more.
