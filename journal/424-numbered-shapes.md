# 424: Numbering shapes, in the replica's own files

## The problem

Every block describes the sandboxes of its events. In `big-cell` a sandbox has an event every 3 s and a segment lasts under 1 s, so packing a segment found almost nothing to share, and threw its work away. A replica kept 53 to 73 bytes an event, against a goal of 25. Packing also cost each replica 3.6 µs an event.

## Where the numbers could live

| Place | Gain | Cost |
| --- | --- | --- |
| The host | The most: a codec prototype checked an event in 53 ns, against 618, and nothing would need packing. | A block needs up to minutes of earlier log. Every cursor, retention, salvage, comparison of a journal and the archive would need that context, and a new leader would need 3 million definitions. |
| The leader | Followers do not pack. | Readers and retention have the same trouble. A failover starts the table again. |
| The replica's files | Bytes, and cheaper packing. | Each replica still does the work, and checking and the biller gain nothing. |

Only the last was built. It changes no protocol of hosts or readers, and a failover does not touch it. The first is the only one that could meet the goal for CPU, and remains open.

## What was built

A *volume* replaces up to 96 segments. It has chunks of entries, in which a shape is a number or two, and one table. It ends at 14 events for each sandbox, at 176 MiB of table, at 4 GiB of segments or an eighth of the free space, or when sandboxes stop recurring.

- The writer works on a block's tokens and makes no strings. It rebuilds every entry from its chunk, and the table from its pages, and compares them before the segments go.
- A volume stands alone, so retention, shelves and repair treat it as one large segment. A chain of packed segments that share a table would have made each depend on its elders.
- Rebuilt blocks leave their shapes uncompressed. Compressing them again was 40% of the old packer's time.
- The catalog takes its names from the table, and adds 0.2 bytes an event.
- One core handles under a million events a second, so four share a large entry. For the same reason a new replica copies volumes as files, in slices. Entry by entry it might never catch up.

Beside it, packing a segment alone was made cheaper. It no longer encodes every block again to compare it, which was two thirds of its profile. It decodes each joined block, and computes each landing's running checksum.

## The comparison

`go test ./internal/store/pack -run XXX -bench Forms -benchtime 1x`, single runs on a saturated Xeon machine, at 40c09b61, before the cheaper check and the four workers. Times are CPU ns an event. "Read" is the replica's work and the biller's decoding together.

| Traffic | Unpacked bytes | Alone: bytes, pack, read | Volumes: bytes, pack, read |
| --- | --- | --- | --- |
| `peak` | 58 | 21.0, 2,860, 83 | 22.4, 1,230, 840 |
| `short-lives`, its live load | 102 | 29.5, 3,950, 280 | 29.6, 2,580, 1,530 |
| `big-cell`, 15,000 hosts and 53 million events | 57.5 | Not run | 23.2, 1,680, 1,640 |

The cheaper check by itself then took packing alone to 1,070 for `peak`, and 2,790 for `short-lives`.

So each is kept where it wins. A segment starts a volume only if its sandboxes have under 8 events in it, and most outlive it. 40c09b61 uses volumes for everything at level 2, and a229aa9c adds the cheaper check and the choice.

The price is history in a large cell: rebuilding costs a replica 1.2 µs an event, where unpacked segments cost almost nothing. The newest 4 GiB stay unpacked while a reader or replica needs them.

## Whole runs

CPU-s of all three replicas for a million events, under TLS, three runs each, alternately. The machine's host was crowded in all but the best run after the change. The candidate also drops a second pass that weighed each live block.

| Workload | Before | After |
| --- | --- | --- |
| `peak`, 60 s | 27.6, 20.6, 20.1 | 18.7, 13.2, 18.7 |
| A tenth of `big-cell`, 56 s | 22.6, 33.3, 31.0 | 21.1, 21.2, 20.8 |

No run of the tenth counts. Five met a time limit of 95 s and ended with violations that were not examined, before and after the change alike. The verdicts of the sixth and of one `peak` run were not captured.

A fifth of `big-cell` for 110 s, with its leader killed and then frozen, kept every promise. It took 15.9 CPU-s a million and 911 MiB. It reported 40 bytes an event, because the segments of about the last 25 s were still waiting for their volume. The full size has not run as a cell.

## Why the goals for CPU are missed

The goals are 8 and 3. Volumes alone cost three times 1.68 µs:

| Part | ns an event |
| --- | --- |
| Rebuilding each entry, to check it | 600 |
| Decompressing the blocks' shapes | 270 |
| Looking up subjects and phrases | 240 |
| Splitting into tokens | 210 |
| Hashing | 110 |
| Compressing chunks | 90 |
| The table's pages, reading and writing | 160 |

The check stays, since all three replicas would make the same mistake and then delete the only other copy.

## Tests

The simulation's `TestVolumes` catches three planted bugs. It missed a fourth, in a subject's usual terms, since each simulated event has a sandbox or label of its own. The property test of package numbered is given that one.
