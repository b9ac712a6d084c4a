# 414: the leader's loop and sockets

**Problem.** Three steps of the leader's loop grew with the hosts, and the collector took a quarter of the leader.

| Step | Was | Is |
| --- | --- | --- |
| The tick | Visited every session | A timer wheel, `flow.Alarms` |
| The gauges | Explained every producer in one call | 512 producers a call |
| Absent hosts in `held_by` | Looked at every producer | A set that is kept as sessions come and go |
| Building an entry | Scanned every queued session three times | Takes from the front. Only sessions whose next batch is backlog or held back are scanned, and credit limits the backlog. |
| Requests from readers and operators | Waited behind the hosts' messages | A queue of their own |

A round of credit still sorts every host that has a backlog, at most once in 5 µs for each of them.

## Sockets

The load was 15,000 hosts with no journal, under TLS, at a million events a second. Half sent four times a second, and half once. Packing was off, and the machine was shared.

| One run each | Leader, cores | Peak memory | Send to acknowledgement, p99 |
| --- | --- | --- | --- |
| Two goroutines a host, with the loop as above | 4.5 | 1.2 GiB | 128 ms |
| And 1.6 GiB for the collector | 4.0 | 1.5 GiB | 110 ms |
| And one shallow goroutine a host, shared writers, loose deadlines and fewer entries | 3.4 | 1.4 GiB | 63 ms |

In another run of the last row, the leader's 3.5 cores were: checking 0.92, reading and decoding messages 0.68, writing acknowledgements 0.64, the loop 0.60, the scheduler 0.30, the collector 0.26 and replication 0.15. Each follower took 0.33. So the cell's 4.2 CPU-s a million miss the goal of 3 even without packing. About 1.7 of that goes by the bytes and shapes of events. Loopback also charges the leader for delivering its acknowledgements.

**An epoll loop was not built.** It would remove the read that finds nothing and most of the scheduler's part, about 0.4 cores. It would need a second way through TLS, the memory budgets and the simulator's faults.

**Followers that carry hosts were not built.** They would move up to 1.6 cores of socket work off the leader, but the goal counts all replicas, and a relay adds a hop to each waiting append. Their other gain, a failover with no handshake, comes from [announcements](413-finding-the-new-leader.md).

**A wrong guess.** The outbox first added one writer every 2 ms while messages waited, and doubled them only if none had moved. A new writer always moves one, so 4,000 blocked connections delayed another by 8 s. It now always doubles.

**The loop is one thread.** It needs about half a core with 15,000 real hosts. When they shared the replicas' 32 cores and saturated them, at 200,000 events a second, closes took 37 to 40 s. In a profile of a like run, the loop got 0.18 of a core while hosts' messages queued for it. No event was lost.
