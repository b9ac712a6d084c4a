# Filing steps by window

On separate machines the biller was what missed two targets: [an hour of short sandboxes closed in 33 to 39 s, and the fleet's 2,160 overdue windows took 132 s](73-backlog-between-machines.md). Each sandbox owned its steps, through pointers. So a close swept every sandbox with a step in any window, folding had to wait for it, and the collector scanned it all.

To measure at real size, two runs' replicas were kept and served again to the biller alone, all on the same 8 cores of a busy 32-core EPYC. One is `mass-return-full` with three hours of backlog (486 million events). The other is `fleet` without ids or faults and with 40 s of live load. It is a hard case, as nothing seals for the first 12 s of reading and so much of it spills.

| Option | Verdict |
| --- | --- |
| Keep the steps with their sandboxes, without pointers | Not built. A close would still share them with the fold, and need parking to avoid later windows' sandboxes. |
| Append every batch's steps to a log for each window | Not built. A live batch has three events, so nothing would fold: about 2 billion records for an hour of the fleet. |
| Each producer holds one open step for each sandbox, and files it in its window's log when it ends | Chosen. |

The fold and the close then share only sealed windows, so they run side by side, and a commit beside both. A sandbox born in a later window is just bytes in that window's log. Spilling writes those bytes as they are.

| Biller alone | Before | After |
| --- | --- | --- |
| Three hours of short sandboxes | 41.8 s, 165 CPU-s, 1,992 MiB | 8.6 and 10.1 s, 34 and 36 CPU-s, 1,372 MiB |
| The fleet's backlog | 338 s, 1,944 CPU-s, 2,181 MiB | 28.6 and 32.4 s, 157 and 150 CPU-s, 1,779 MiB |

The old biller shared its cores with some tests for part of the fleet. The two print the same bills for both runs, byte for byte: 9 million rows for the fleet, where the new one used PostgreSQL. The gain includes [the archive](65-the-archive.md), [sheets](66-sheets.md), and not decoding ids and labels.

With the whole simulator on a quiet 32-core machine and 15 s of live load, these are medians of three alternating runs. The later commit also has changes to the store.

| Workload | Before: read, billed, first window | After |
| --- | --- | --- |
| `mass-return` | 8.4, 10.3, 2.7 s | 7.5, 7.8, 2.0 s |
| `mass-return-ids` | 8.6, 11.8, 2.6 s | 6.8, 7.1, 2.4 s |

The first hour of `mass-return` closes in 25.0 to 26.0% of the total, so the goal of a quarter is not quite met. The biller ends 0.3 s after a plain reader.

Three larger workloads were run once each on that one machine, with 8 cores for each process. The hosts and replicas kept about 22 of its cores busy.

| Workload | Result |
| --- | --- |
| `one-big-cell`, 40 s | Close 0.68 s p50 and 2.1 s at worst, when the checker's watermark lagged by up to 1.4 s. 1,381 MiB. |
| `fleet-10x-cell`, 80 s, no faults, 2 GiB | Read in 13 s and billed in 41 s, and the biller was still behind when the run was stopped. 1,751 MiB. |
| `fleet`, one replica a cell | No figure: the landing was not done when the run was stopped. |

A profile of the second showed the biller using under half a core for live traffic, and about 6 ms for each overdue window. But folding waited for room in the queue of sealed windows, so live traffic went unread while the overdue ones closed. It no longer waits. That workload has not been timed since.

## On the way

The first version took 57 s on the fleet. A quarter of its CPU went on reading spilled windows back a few hundred bytes at a time, one read for each shard and worker. Now a window spills as one segment, and a small one is read back whole: with cheaper inserts, 41 s. Varints took 20 CPU-s to read; with the lengths in one word of tags it is 4.

Standing charges were not built. They would let a close skip a running sandbox with no event. But half of the fleet's sandboxes have an event in any second, and all in any ten. Closing a second of 800,000 sandboxes takes about 30 ms on 8 cores (`go test ./internal/biller -run '^$' -bench /fleet-second -benchtime 40x`).

## Stragglers

A step is a [straggler](60-folding.md) if its producer gave the same sandbox an event in a later window first. The fold no longer remembers every sandbox, so once it has dropped one, it assumes the worst of any that it meets anew. That is safe, as a straggler only settles later. But the answer can differ after a restart, so stragglers are now saved with their shard.

The comparison with the naive biller found what that broke, at seed 898: a saved run of renews could not be taken apart by reading its window again. Stragglers' renews are no longer merged.

The cost is a host that runs for a while, and then gives many events for new sandboxes far in the past. They all straggle, in memory, until its latest window closes. That was not measured.

## Checks

The biller agrees with the naive one on 200,000 seeds. Of twelve bugs planted in the new code, 5,000 seeds caught six. The others need a rare event after a rare state, so `close_test.go` compares the short cuts' histories with those of playing every step, and sets up the rest by hand. It catches all six.
