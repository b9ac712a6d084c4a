# 1780: A new journal reads its host's ids beside its session

## The problem

A journal that replaces another reads 24 h of its host's events, so that a retry lands once. It sent no bound meanwhile, so [every bill waited](bugs/bug-3020-reimaged-hosts-held-the-watermark.md).

With 150 hosts and 25 million events, the replica spent 22 s of a core on the readings, and the hosts 43 s on storing their own ids. For a day at a cell's peak, that is about 25 s of the replica and 22 s of the host, for each host (by proportion).

## Options

| Option | Why not |
| --- | --- |
| An index of each host's batches in the catalogs | At the peak every entry has nearly every host, so it needs an offset for each batch: 3.4 million a day, and a few percent more log. The host's own 22 s would stay. Not built. |
| Readings and short sessions in turn | Each new reading goes to the back of the replica's queue of scans, which can be longer than the turn. Not built. |
| Shipping the events that cannot be retries | A first try with no time matches a retry with any, so only events with no id qualify. A tracker's changes all have ids. |

## The decision

A journal that has never saved an event keeps its session while it reads, and sends bounds. It answers appends with `unavailable`, after waiting 2 s, since one saved event would hold its bound again. `WaitEnrolled` waits for the reading, so for a daemon this is a longer enrolment.

The reading outlasts a failed session by 5 s, and goes on from its cursor. A host that is cut off for longer gives the reading up and takes events, as it did before. So does one whose agent restarts during the reading, and then has no welcome for as long (bug 4042). Its next reading then holds the watermark, and so does that of a restored or copied journal. Those do not come by the hundred.

## Figures

150 hosts in one process read 25 million events, on three cores of a busy machine that they shared with the replica. Before, on another machine, the watermark fell 19 s behind.

| Build | The watermark's greatest lag |
| --- | --- |
| Bounds beside the reading | 4.3 to 8.7 s in seven runs, and 1.6 and 3.2 s on a restarted replica |
| And a frame is taken in pieces of 32 KiB | 4.0 and 5.3 s |
| And the reading yields its core after each piece | 1.1 s in memory; 1.9 and 2.1 s on a disk, with either `--ack` |

I first blamed the disk, and then the lock. Most of it was the scheduler: a bound takes several turns of goroutines, and each waited behind the readings.

The hosts' own wait is as long as it was, at 12 to 17 s here. It still grows with the log, and with the number that read at once. One pass of the replica for all of them would end the second.
