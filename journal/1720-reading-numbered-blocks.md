# 1720: A reader is given its lookback's definitions

## Problem

A numbered block cannot be read alone. But a reader may begin at any cursor, move to another replica, or draw on several. Retention, the archive, searches and a recovery also cut the log at any entry.

## Decision

Each entry's `lookback` reaches to the oldest open generation. Whatever reads an entry first goes through that stretch, and `entry.Tables` gives each landing its table. Every consumer of events then works as before. A block states the CRC of the definitions that it needs, so a wrong lookback is an error and never another sandbox.

| Question | Options | Why |
| --- | --- | --- |
| Who expands a stream's blocks? | The replica; **the client** | An expanded event takes 98 bytes and a numbered one 25.5. The replica would spend on each reader what packing cost it once. |
| How does the client get earlier definitions? | It reads the lookback itself; **the replica cuts them out as prefaces** | A large cell's lookback is about 3 GB of log. A client that reconnects says how far it has them, so a failover repeats none. |
| Who expands JSON pages and filtered streams? | Each request for itself; **glossaries that readers share** | A page is one request, so each would go through the whole lookback. Ten searches of a large cell would hold 3 GB. |
| How does retention know a lookback? | It reads the entry; **the ledger's marks record it** | Retention decides on the replica's loop, which reads no file. A mark is up to a second early, or a 64th of its age. |
| What does a catalog list? | Every name that a segment's events have; **the names that it defines** | The first needs every table on every replica, at all times. A search asks the catalogs within the lookback instead. |
| How does the archive's log stand alone? | Definitions in each stretch; **it keeps the lookback too** | A stretch has 8 MiB, and a large cell's definitions about 300 MB. The archive's log stands alone as a whole, and each window's Parquet file by itself. |
| What does a recovery keep? | Numbered blocks with their definitions; **ordinary blocks** | Kept events land among other entries, and some are left out as retries. |

## Costs

`BenchmarkAFirstRead` reads the last entry of a twentieth of `big-cell`, from a log in memory. These are means of three runs on four cores of a busy machine. The last column is scaled, and was not measured.

| A first read of | Took | The replica keeps | In `big-cell` |
| --- | --- | --- | --- |
| Everything | 0.22 s | Nothing | 4 s |
| One tenant | 0.19 s | 15 MiB | 4 s, 300 MiB |
| One host | 0.11 s | 20 KiB | 2 s |

A real cell took 6,000 events a second from 300 hosts for 200 s, while its leader was killed twice and paused once. Five clients made 1,365 reads between random cursors: whole, by host, tenant and sandbox, and in JSON pages. Each equalled what one unbroken stream had. The slowest took 1.8 s. Replicas took 539 MiB at most, and 339 MiB in a run with few such reads. With 20 events a second from each host, an event took 43.5 bytes.

- A damaged entry that no peer has now costs more than its own events. A recovery cannot read the later blocks of the generations that it added to, for up to two minutes. Their hosts land them again, so they are lost only with those hosts. [Definitions are now repeated](2400-definitions-are-repeated.md).
- The oldest two minutes that a replica retains may be unreadable, and count as expired.

## What failed

- A lookback that only time bounded [filled a small store](bugs/bug-3821-a-lookback-filled-a-small-store.md).
- Two tests of a full archive assume that the log can go as soon as its window is archived. They were moved to a store that takes no numbered blocks, and [then back](1898-a-second-reading-of-the-readers-tests.md).
- Two planted bugs passed at first: a search that ignores the lookback, and a recovery that keeps numbered blocks. The simulation missed the second in 1,500 seeds. Each now has a test of its own.
- Six tests of readers assume that any retained entry can be read, or that a faulty replica can filter any block. They too were moved to ordinary logs, and back.
