# 507: the large runs

One machine holds a fifth of `big-cell` and a twentieth of `big-bill`. These runs asked how soon each closes at full size, and whether the biller of `big-bill` fits its memory. Each question was written down before its run.

All ran under TLS on virtual machines of 8 cores, 2 ms apart: 11 for `big-cell` and 16 for `big-bill`. Replicas synced to disk, and journals were in memory. Some machines lost up to a quarter of their time to their hosts. `big-cell` used SQLite, and `big-bill` PostgreSQL with 7 ms added to each round trip.

## big-cell

One run at `e2e541fb` with seed 6106. It counts: all 351,600,354 saved events were billed once, 99.93% of the healthy hosts' load was saved, and none of the 2,507 dropped hosts was healthy.

| Figure | [Before](450-the-big-cell-on-separate-machines.md) | Now | Goal |
| --- | --- | --- | --- |
| Steady close: the median; the slowest | 4.6; 18.9 s | 2.0; 6.1 s | 1.5 s |
| The leader killed; frozen; cut off | 6.2; 9.3; 16.3 s | 10.4; 6.0; 5.7 s | 3 s |
| 2,500 disposable hosts destroyed | 8.4 s | 5.7 s | 7 s |
| Free tenants closed within 5 s in a reboot | 33% | 100% | 99% |
| Replicas' CPU for a million events | 10.0 s | 9.0 s | 3 s |
| Bytes an event | 44.6 | 54.4 | 25 |
| Memory of a replica; of the biller | 2,142; 6,769 MiB | 1,983; 5,676 MiB | 2,048; 8,192 |
| p99 of landing; a waiting append; a new grant | 3.2; 0.93; 1.5 s | 3.3; 1.2; 2.0 s | 1.2; 0.1; 0.1 s |

The slowest steady closes were the first two. The window of the kill also waited for a dead host. Each election took about half a second. After it, commits took 270 ms for several seconds, while the path to the one remaining follower was full.

Sharing the packing did not work here. After 72 s both other replicas refused the supplier's first volume, because too many segments were waiting, and the leader's heap shows that it then packed too. These disks had 24 GB free.

## big-bill

| Commit, seed | Biller's memory | Result |
| --- | --- | --- |
| `5b546af7`, 6201 | 8 GiB | **Failed**, and was stopped after 150 s. The watermark stood for 33 s, through bug 1115. The biller then collected three times a second, and was 87 s behind. |
| `3402ccd4`, 6202 | 8 GiB | **Failed**, and was stopped after 140 s. Closes took 15 to 23 s, and the live heap stayed above the collector's limit, through bug 1021. |
| `3402ccd4`, 6203 | 16 GiB | Every promise was kept, but it does not count: one hosts' machine was starved, and 99.6% of the load was saved. Steady closes took 10.3 s at the median and 25.6 at worst. |
| `f540f5a2`, 6204 | 8 GiB | It counts, and every promise was kept for 719,956,122 events. |

In the last run, steady closes took 8.7 s at the median and 20.3 at worst, against a goal of 2.5. From the third window to the first fault they took 5.7 to 6.9 s. With the biller killed, its standby closed in 9.2 s, against 4. No tenant closed within 5 s of a window's end. The biller peaked at 7,808 MiB, and a replica at 2,451. One election happened after the load, while the checker was billing the whole log again.

`big-fleet` has not run.

## The unattended hour

`disposable` first ran with seed 6301 on a machine whose load average then reached 380. After four minutes no replica answered the rescuer for a minute, and the run failed.

It ran again at `e2e541fb`, with the same seed and a higher priority than the machine's other work. All 7,069,916 saved events were billed, and every promise was kept with no operator. 159 hosts were dropped, none of them healthy. The spare was swapped in after 60 s, and the slowest close took 22 s.

## What to try next

- **Compress live entries between replicas.** On entries of a tenth of `big-cell`, S2 saved 30% at 460 MB/s on one core. That would about double a path's spare capacity, which is what limits a failover.
- **Make the supplier keep up**, with smaller volumes on small disks.
- **Time the biller's last slice and commit on these machines**, where they are two to three times as slow as in [its benchmark](496-decoding-while-folding.md).
