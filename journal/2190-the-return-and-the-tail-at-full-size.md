# 2190: the return and the slowest closes at full size

**The questions.** In `fleet-return`, how long does the return take in each closing mode, how late do windows close meanwhile, and what does the biller wait for? In `big-bill`, which steps make a close late? `big-hour` and `big-fleet` ask the same of a real hour's end and of 100,000 hosts, in the workloads' own 8 GiB. One machine holds at most a quarter of any of them.

## The method

Each column is one whole run, with a fresh seed:

```sh
plimsoll sim workloads/fleet-return.yaml --machines "$ALL" --index "$N" --tls --ca-dir ca --dir "$DIR" \
  --postgres --db-delay 7ms --close-at cutoff --seed 61010 --record "$N.record"
```

`fleet-return` had 64 virtual machines with 260 cores, `big-bill` and `big-hour` 21 with 136, and `big-fleet` 142 with 624. The last three kept journals in memory. Each biller had 8 cores, whose memory was touched beforehand. PostgreSQL shared the first biller's machine, and the standby reached it through a tunnel. Either may lead at the start. Runs before `e4b4bc1f` had a profiler in the billers.

**These machines differ in speed by up to three times.** So each table gives the seconds that a fixed job took on the billers' machines. The earlier runs took the quickest or typical machines, and the last ones the slowest.

## The return at the cutoff

300 hosts return with 972 million events. The limit is 21 s: 170 ns an event on 8 cores.

| | Before | With cheap late events and turns | After | After, with kills |
| --- | --- | --- | --- | --- |
| Commit; seed | `27fdc1ae`; 61001 | `5f49b7a3`; 61004 | `e4b4bc1f`; 61010 | `04ed8ad8`; 61009 |
| The fixed job | 4.4, 4.3 | 4.2, 4.4 | 4.6, 5.4 | 4.6, 5.4 |
| **The return is billed** | **349 s** | **34 s** | **32 s** | **32 s** |
| Half, 90% and all of the cells have landed it | 276, 327, 328 s | By 28.6 s | 28.8, 29.0, 29.0 s | By 26.0 s |
| **Closes meanwhile** | **2.6 to 21 s** | **4.3, 7.8, 3.5 s** | **3.3, 2.4, 2.4 s** | **4.9, 5.6, 1.9 s** |
| The leading biller's machine: computing, kernel, idle | 45, 17, 34% | | 43, 18, 38% | |
| A steady close; with the biller killed | | 0.55; 3.7 s | 0.51; 1.7 s | 0.49 s |
| An event lands: typical, slowest 1% | 126, 285 ms | 125, 285 ms | 124, 268 ms | 123, 274 ms |
| The biller's memory | 3.1 GiB | 2.8 GiB | 2.3 GiB | 2.6 GiB |
| Verdict | See below | Every promise was kept. | Every promise was kept. | Every promise was kept. |

The last column lasted 150 s. It killed a cell's leader 9.7 s into the return, and the biller at 19.7 s. In the first, the replicas' records were fetched too soon, and lost. The other records, merged by a build that allows that, had every amount right.

**Before,** the return slowed from 100 million events a window to 10, with a third of the machine idle. Hosts drifted apart, so each window had a million adjustments however few events it had. One core read the archive for 23 s of each minute. Every other close waited 3 to 4 s for a save. [2200](2200-a-late-event-costs-what-an-awaited-one-does.md), [2220](2220-helpings-and-turns.md), [2221](2221-a-quota-of-late-events.md), [2241](2241-a-return-is-saved-and-not-transcribed.md) and [2261](2261-adjustments-on-every-session.md) have the changes, and what each gained by itself.

**After,** the cells finish together, so there is no tail. The idle time is the pause that keeps each close short. A close is 0.4 to 0.6 s of staging, and 0.8 to 1.7 s more for its save. The first window of a return has no quota yet, and is the likeliest to pass 5 s.

## The return by waiting

| | Before | With shared saves | After |
| --- | --- | --- | --- |
| Commit; seed | `27fdc1ae`; 61002 | `64b0e93b`; 61005 | `e4b4bc1f`; 61012 |
| The fixed job | 4.4, 4.3 | 4.2, 4.4 | 4.6, 5.4 |
| **The return is billed; the limit** | **89 s; 21** | **51 s; 21** | **52 s; 21** |
| Half, 90% and all of the cells have landed it | 15.4, 18.6, 18.9 s | By 20.8 s | 9.3, 10.4, 10.5 s |
| The leading biller's machine: computing, kernel, idle | 52, 15, 33% | | 60, 19, 21% |
| A steady close; with the biller killed | 0.60; 2.0 s | 0.53; 1.8 s | 0.49; 2.3 s |
| The biller's memory | 7.1 GiB | 7.2 GiB | 7.0 GiB |

Each kept every promise. Release 0.6.0 took 66 s on such machines, so the fixes that followed it had cost a third. Each commit of 25 windows waited for their transcript, about 6 GB in all.

The biller is last, and its machine is now four fifths busy. It bills 2,160 windows one after another, at 0.38 µs an event in all. So the goal of 42 s needs less work for each window. In all three runs the standby also threw its pass away as the return began, at the leader's first checkpoint.

## Ten million sandboxes

Times count from the window's true end, and are of the steady window with the median close. [1560](1560-where-the-time-goes.md#the-limit) counts the limit.

| | `big-bill`, before | `big-bill` | `big-bill`, after | `big-hour` | `big-fleet` |
| --- | --- | --- | --- | --- | --- |
| Commit; seed | `27fdc1ae`; 61003 | `64b0e93b`; 61006 | `e4b4bc1f`; 61011 | `64b0e93b`; 61007 | `64b0e93b`; 61008 |
| The fixed job | 4.9, 5.0 | 4.8, 4.6 | 3.3, 3.3 | 4.8, 4.6 | 2.9, 2.7 |
| **The close; the limit** | **3.5 s; 0.7** | **1.5 s; 0.7** | **1.3 s; 0.7** | **1.9 s; 0.7** | **8.3 s; 0.7** |
| Bounds are sent: half, 90%, the last | 262, 345, 376 ms | 268, 344, 373 ms | 264, 348, 375 ms | 262, 345, 374 ms | 303, 376, 458 ms |
| The last slice and its lines, in all steady closes | 0.7 to 1.3 s | 0.4 to 0.5 s | 0.2 to 0.6 s | 0.75 s | 0.7 to 3.0 s |
| The commit | 1.2 to 2.2 s | 0.4 to 1.9 s | 0.4 to 0.7 s | 0.66 s | 0.7 to 1.6 s |
| The first biller's machine from the watermark on: computing, kernel, idle | 58, 12, 30% | 46, 13, 41% | 54, 15, 30% | 56, 20, 24% | 76, 17, 6% |
| **The slowest steady close** | **5.9 s** | **3.2 s** | **1.8 s** | | **9.4 s** |
| With the biller killed | 6.2 s | 3.3 s | 2.2 s | | 3.8 s |
| The biller's CPU-s for a million events | 2.1 | 1.6 | 1.2 | 1.2 | 2.4 |
| Its memory, of 8 GiB | 9.2 | 8.5 | 8.4 | 11.0 | 10.7 |
| Verdict | Kept | Kept | Kept | Kept | **Failed P9** |

**The last `big-bill` had quicker machines and a quicker link than the first two,** so the middle column is the fair measure of the gain. The last host to send has the slowest clock and a hold, so that tail is at its limit. In the last run the replicas' and hosts' machines were at least two thirds idle.

`big-fleet` failed by [a fault of the checker](bugs/bug-5840-the-checker-ignores-a-renew-after-its-last-window.md), which is open. Its return of 130 million events took 295 s, with closes of 5.0 to 7.9 s. Those were 26 to 75 s in [2000](2000-a-hundred-thousand-hosts.md), with twice the memory. It has not run with the quota, which may slow that return.

## What stands in the way

- **A database behind a slow link.** The bill is 108 MB. In the middle `big-bill`, closes took 1.3 to 1.7 s beside PostgreSQL, and 2.3 to 3.2 s across a link of about 100 MB/s. [2260](2260-pages-fit-the-servers-blocks.md) says what would shrink it.
- **Memory.** None of the three stays within 8 GiB. [2300](2300-waiting-for-memory.md) has the bytes.
- **`big-fleet` needs more than 8 cores.** Its leader's machine was 13% idle over the whole run, with PostgreSQL on it and a heap over its limit. It read most watermarks over 4 s late. A standby on a machine of its own billed the same last slices within a second or two of their ends.
- **A restart with no standby** was timed only at four million sandboxes, in [2240](2240-a-save-stops-no-billing.md). It took 10.5 and 20.3 s on four cores.
- **Not run:** `big-cell`, a frozen biller at full size, and a return under hourly windows at full size.

## Beside release 0.6.0

`3b923f02` and the new code ran in turn, three times each, on one quiet machine of 32 cores. Each had its own simulator, TLS and journals in memory, and all but `peak` had PostgreSQL 7 ms away. The new code was `c6315134` for the first two workloads, and `e4b4bc1f` for the others. Every run kept every promise.

| Workload | Figure | 0.6.0 | New |
| --- | --- | --- | --- |
| `peak`, 20 s | The slowest close, ms | 473, 434, 438 | 430, 438, 428 |
| | Replicas' CPU-s for a million events | 13.0, 10.3, 10.7 | 8.6, 8.5, 8.2 |
| | Landing, p99, ms | 281, 279, 279 | 279, 276, 279 |
| `real-hour` | The close, ms | 451, 455, 455 | 461, 442, 449 |
| | Its backlog, s | 16.3, 13.4, 11.7 | 14.2, 15.2, 14.3 |
| | The biller's MiB | 1,686, 1,662, 1,746 | **2,012, 2,027, 1,988** |
| `quarter-bill`, 61 s | The slowest close, ms | 1,319, 1,012, 983 | 737, 754, 762 |
| | The biller's CPU-s for a million events | 2.7, 2.4, 2.6 | 2.0, 2.1, 2.2 |
| `hot-tenant`, 31 s, twice | The one close, ms | 5,472, 5,702 | 1,044, 1,032 |
| | Landing, p99, ms | 99, 98 | **112, 111** |
| A return of 27 million events, at the cutoff | The biller's CPU-s for a million events | 0.62, 0.52, 0.52 | 0.40, 0.40, 0.39 |
| | The biller's MiB | 834, 830, 860 | **984, 872, 1,065** |
| The same, by waiting | Billed in, s | 2.6, 2.8, 2.5 | **2.9, 3.3, 2.8** |
| | The biller's CPU-s for a million events | 0.58, 0.57, 0.55 | **0.61, 1.28, 0.96** |
| | The biller's MiB | 1,173, 1,321, 1,151 | **1,529, 2,181, 1,593** |

The bold figures are worse. Only the memory of the return by waiting has been traced. At `948cfa2c` it was 1,592 to 1,717 MiB, against 1,135 to 1,199, and 1,574 to 1,718 without huge pages. On four shared cores, with 32 threads and a smaller fleet, the largest live heap was 658 MB against 528. The profile gave 114 MB of that to abridging the backlog for the transcript, which 0.6.0 never wrote for a backlog. The heap doubles between collections. Nothing was changed, since those bytes are within the transcript's share of `--memory` and spare a small return its saves. A return this small does not stall 0.6.0 at the cutoff: both billed it with the next window.
