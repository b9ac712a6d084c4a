# 412: shipping lazily

**Problem.** At `peak` the replicas took 30 CPU-s for a million events, though checking an event takes a microsecond. 333 hosts sent 11,000 messages a second, and the log had 40 entries a second.

**Chosen.** Every cell of over 64 hosts has a pace: 250 ms with 333 hosts, and 950 ms with 15,000. A window's end, a grant, a seal and a waiting caller skip it. A smaller cell would save nothing, and so keeps its events off the hosts' disks within a beat.

Paced messages keep to a *stride* by the cell clock, so that about 200 hosts share one burst and one entry. The alternative, a leader that holds events for 100 ms, gives as few entries, but adds its wait to the host's. The stride adds none.

| `peak` for 30 s under TLS, one run each on a shared machine | CPU-s a million | Landed p99 | Slowest close |
| --- | --- | --- | --- |
| Before | 30.3 | 116 ms | 0.57 s |
| Pace and stride, with [414](414-the-leaders-loop-and-sockets.md) | 15.4 | 266 ms | 0.44 s |

The goal of 8 is missed at this step. The three profiles add up to 14.7: packing 7.4, checking 1.0, reading hosts' messages 0.6, acknowledging them 0.5, the leader's loop 0.8, and 4.4 for replication, syncs, readers and the runtime. So the rest is in packing. With cheaper packing, a later run took 10.5, with a landing p99 of 260 ms. The pace and the stride were not timed apart.

**Lazy acknowledgements were not kept.** With a pace, the acknowledgement is also the heartbeat that the host needs anyway. Sending a quarter of them could save 0.4 of the figure above, and in a large cell nothing, since four fifths of its messages have a caller waiting. They would need a second message for each caller who begins to wait.

**Bare bounds.** Idle hosts now [rest](170-hosts-that-rest.md) in a cell of any size, and are heard once a second. That alone took an idle agent from 0.34% of a core to 0.13%, without TLS. The goal is 0.1%. Of what is left, the journal's chores and their sync are 28%, the shipper 15%, and Go's scheduler the rest. A longer rest would make the watermark of every small cell trail by seconds, and save little.
Under TLS, reading the certificates each second was a sixth of an idle host's work. They are now read only after their size, time or inode has changed, and twice a minute.
