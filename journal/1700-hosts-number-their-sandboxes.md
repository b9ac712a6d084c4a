# 1700: Hosts number their sandboxes

## Problem

A live batch has about one event for each of its sandboxes, so an ordinary block is mostly names and labels that the block before it had too. `big-cell` took 70 bytes an event, which nearly filled a replica's link. Its replicas took 8.2 CPU-s for a million events, and half of that was packing the log and checking events. See [1560](1560-where-the-time-goes.md).

## Decision

A host defines each sandbox once in a *generation*, and then sends its number. `internal/format/generation` draws the block. [1720](1720-reading-numbered-blocks.md) has the readers' side.

A trial compared three ways, in bytes an event:

| | `big-cell` | Lives of 9 s | Why not |
| --- | --- | --- | --- |
| Generations of 1; of 5 minutes | 23.1; 20.8 | 49.5; 43.9 | |
| A replicated dictionary, which defines a sandbox once | 20.5 | 41.7 | It puts 170 MB into the replicated state. |
| A roster of all sandboxes each minute | 24.5 | 76.5 | It fails for short lives. |

| Question | Options | Why |
| --- | --- | --- |
| How long is a generation? | 5 minutes; **2** | The shorter costs 0.8 bytes, by arithmetic, and a new reader goes through less than half as much log. |
| Does it outlast a connection? | No; **yes** | Otherwise every host would define all of its sandboxes again just when a new leader has a second to make up. The price is that followers read definitions. |
| How does a host go back to what has landed? | It undoes the later definitions; **its next block repeats them** | So the encoder only ever appends, and keeps nothing for each batch in flight. |
| What names a generation? | Its first seq; **the length and CRC of its definitions** | Two generations with the same definitions are interchangeable, and no reader needs a seq to follow one. |
| How far back must a reader go? | A span of time; **each entry's `lookback`, in entries** | No reader needs a clock, and the leader can shorten it when room is short. |
| What if the leader must read a batch's events? | It keeps tables; **it refuses, and the host sends an ordinary block** | Tables would take 250 MB. The one refusal covers rivals, a recovery, a split batch, a run's end, the frontier and an ended generation. |

## What it gives up

The leader cannot verify a numbered block's checksum. So the host reads each block back and compares every field, which also covers the three that the checksum leaves out. Exports and the archiver verify the sum. **The biller does not**, since it takes no ids or labels. A block that changed in the host's memory between that reading and the frame's CRC would be billed if it still passed the leader's check, and be named by the next export. A host that lies can land such a block on purpose.

## Figures

These ran under TLS on five cores of a busy machine, once each, so CPU differs by about a fifth between equal runs. Both sides are without packing. Runs of a minute pay for all of their definitions at once, and so overstate the bytes.

| Ordinary → numbered | Bytes an event | Replicas' CPU-s a million |
| --- | --- | --- |
| `peak`, 45 s | 61.9 → 23.5 | 9.7 → 7.3 |
| A tenth of `light-cell`, 60 s | 91.2 → 26.6 | 10.4 → 8.2 |
| `short-lives` as live traffic, 30,000 events a second | 77.2 → 31.6 | 12.6 → 10.1 |
| `trackers` | 72.9 → 34.8 | 59 → 59 |
| 1,500 light hosts with an event a second each | 255 → 175 | 361 → 362 |
| A return of 22 million events with ids | 20.5 → 20.0 | 0.59 → 0.62; billed in 3.4 → 3.7 s |
| **`big-cell` on separate machines**, against the earlier run with packing | **70 → 23.1** | **8.2 → 4.4** |

Ids are 16 of those bytes. In the tenth of `light-cell`, definitions were 4.1, times and numbers with the blocks' heads 3.4, and the landings' heads 2.4. Quiet hosts pay mostly for what is not an event: 76 bytes for landings that are only bounds, and 32 for heads.

In `big-cell` the leader now spends 5% of its time checking events. The rest is messages, which [1480](1480-hosts-are-read-in-rounds.md) has taken apart.

## The biller

`BenchmarkFleet/short` with two million sandboxes, once each, in CPU-seconds of 30 s:

| | Skimming | All of the fold | The whole biller, in cores |
| --- | --- | --- | --- |
| Ordinary blocks | 4.2 | 10.5 | 0.96 |
| Each shape is read from its table | 5.4 | 13.1 | 1.08 |
| A memo of 32 bytes for each subject | 1.4 | 9.1 | 0.93 |
| And a batch's forms are fetched together | 1.2 | 8.2 | 0.80 |

The tables and the memo take about 100 bytes for each sandbox. The memo has the hash of the name, and not the track's place, since weeding moves tracks.

## What failed

- **Reading shapes straight from the table** won in a benchmark of one host, 240 ns against 360. With ten million sandboxes it lost, 500 ns against 300, to cache misses. Only a run on machines showed that.
- **A cell's tail kept ended generations in memory**, which could double the biller's tables. They now go into its pages, and so to its scratch files.
- **Hosts first took a fifth more CPU.** They merged their records, compressed an ordinary block, and decoded it again to number it. That detour was 14% of a host's time, and numbering itself 7%. A host now numbers the merged events.
- **The encoder's hashes had the seeds 0, 1 and 2.** xxh3 then gives the same hash for some short texts that differ in their last bit. Reading back caught it, after 1,752 random histories.
