# 505: where a large cell waits

In [the first run on separate machines](450-the-big-cell-on-separate-machines.md), a host of `big-cell` waited about 200 ms for each commit. A tenth of that cell waits 25 ms, and one machine cannot hold the whole. So each question below needed the same 11 machines. Each was written down before its run.

The runs lasted 95 to 190 s, with a timer on each stage, and were stopped before the check, so they do not count. Each had fresh machines, whose speed differs: in the last two, a replica's machine lost 17% of its time to its host. "Sealed" is from a window's true end until the biller has read the watermark.

| Run | A commit, mean | Sealed, with no fault | Sealed, with the leader killed; frozen; cut off |
| --- | --- | --- | --- |
| Before | 85 to 125 ms | 1.8 to 3.6 s | Not run |
| 1. Less garbage | 60 to 100 ms | 1.5 to 2.7 s | 4.6; 3.8; 12.4 s |
| 2. Steady writes, open lanes, readers on followers | 30 to 115 ms | 1.0 to 1.8 s | 3.7; 3.8; 4.1 s |
| 3. [Relays](506-relays.md) | 20 to 48 ms | 1.2 to 2.1 s | 10.0; about 11; 12.0 s |
| 4. Less grace, and [one replica packs](510-one-replica-packs.md) | 35 to 105 ms | 1.5 to 3.2 s | 5.3; about 4; 5.7 s |

## 1. Where does the time go?

The guess was garbage collection, which took a core of the leader. Two million grants were half of its objects. They are now two objects for each host, and a checkpoint makes no message for each. The check of a batch, the encoding of an entry and the packer's reads reuse their memory. A collection fell from 0.95 to 0.62 CPU-s, and the close did not change.

The cause was the leader's network. Its device dropped 7% of the packets that it sent, and its tunnel was 88% busy. Each loss costs a host 200 ms or more. A daemon that has a hold may wait for four commits before it appends the held event, and a close waits for the unluckiest of 15,000. The earlier entry was wrong to say that no machine was full.

## 2. Do steadier writes cure it?

Acknowledgements now have one writer unless a write blocks, and announcements are paced. Readers leave a busy leader. The feed had copied each live entry to cut the ids from a few of its blocks, which was 30% of the leader's garbage. Loss fell only to about 5%, and the tunnel stayed 86% busy with half the bytes. So the limit was packets: 150,000 a second.

Followers also keep a leader's lanes open. A new leader had needed 2 s to commit its first entry, probably because its dials competed with the hosts'. These changes were not timed apart.

The simulator was at fault in the cut too. Every deadline that was set on one connection woke all 15,000. And it accepted connections during a cut and kept their descriptors, which is why a replica ran out of them.

## 3. Do relays shorten the close?

Loss fell to none, and a host's round trip from 150 to 240 ms to between 50 and 120. Failovers were worse, for two other reasons:

- Collections held the leader's loop up for 250 ms. Followers allow a stalled leader ten times its stalls, so elections took 2.2 and 2.5 s. A stall in which the process kept three cores busy now counts for a fifth. In run 4 all three elections took about 0.5 s.
- The replica that had been frozen was still 6 s behind when the next leader was cut off, and the new leader could commit nothing until it had caught up.

## 4. What is left

- **Bytes.** A path between two of these machines carries 100 to 135 MB/s, and the log is 75. Each second of outage therefore takes about two more to make up. Shapes that hosts number would cut the log to a third.
- **The first windows closed after 17 to 27 s.** Live load begins with 3 million claims, which ask for 2 million grants. That fills the leader's loop, and met [a bug](bugs/bug-1115-waits-for-grants-held-the-watermark.md).
- **The floor** is about 0.9 s and four round trips: the grace of 250 ms, skew of 200, and a hold of up to 450.
- **Collections still stop the leader for 130 ms or more.** The likely cause is that Go makes each goroutine that allocates scan at least 64 KiB, and thousands of connections each allocate a little. Reading them from a few goroutines would avoid that.
