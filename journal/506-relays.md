# 506: relays

**The problem.** `big-cell` sends its leader 37,000 messages a second, mostly for callers who wait. Each costs four packets with its answer. [That filled the leader's network](505-where-a-large-cell-waits.md), while the followers' had room.

| Option | Why not |
| --- | --- |
| Hosts send less often | A waiting append has 100 ms. |
| A host's session moves to a follower, which multiplexes sessions | If that follower becomes the leader, its hosts need new handshakes, or a second connection each, which is more than a replica's descriptors. A follower's death would end 5,000 sessions. Not built. |
| Only live messages take a follower, on the idle connection that is already there | Chosen. No core changes, and a failover is as before. |

Messages are numbered, and a host sends again directly what has not been confirmed in a second. The leader withdraws a silent trunk after 500 ms. Each replica takes an equal share of the hosts, since a follower's network also carries the log and the readers. A trunk is used only if its round trip is under about 8 ms.

| `big-cell`, one run each | Direct | With relays |
| --- | --- | --- |
| Packets a second that the leader sends | 65,000 to 89,000 | 23,000 to 38,000 |
| Of those, dropped | Up to 17,000 | 0 |
| A commit, mean in each second | 30 to 115 ms | 20 to 48 ms |
| Cores of the leader; of the followers | 4.2; 2.6 and 2.2 | 4.2; 2.6 and 2.8 |
| Sealed | 1.0 to 1.8 s | 1.2 to 2.1 s |

So relays end the loss and halve a commit, for about 0.6 cores. These two runs, on different machines, do not show a quicker close.

Under overload a commit can take over a second, and hosts then leave the relays for 10 s. The cell is then as it was without them.

The seeded simulation has no sockets, so package `relay` has a seeded test of its own, with five planted bugs.
