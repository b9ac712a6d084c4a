# Lossy links

**Problem.** With 5% loss on the leader's links at 50,000 events a second, bills fell 53 s behind with no election. A trickle of commits kept the lead.

**Design.** Each replica reads its sockets' retransmissions, less those that the receiver reports as duplicates, and tells its peers. Package `lossy` judges them.

| Question | Answer |
| --- | --- |
| Are the followers' links better? | They carry ten hellos a second, too few to tell. So a harmed leader asks them to exchange padding, and needs enough packets that its own rate would have lost ten. |
| What if all links recover at once? | A follower must be the better for longer than a link stays lossy after its last loss. |
| What if the loss follows the lead? | A replica that gave way is no successor for a minute, doubling to an hour. |
| How does the lead move? | Raft's hand-over first sends the successor up to 24 MiB over the bad link, and gives up after 600 ms. Raising the term costs two elections. So the leader steps down within its term, and followers drop its late appends. The other two were not built. |

**Figures.** One run each, in network namespaces joined by a forwarder, with a 2 ms round trip, 100 hosts and 50,000 events a second. They had four cores of an overloaded machine. Cubic was locked on the routes, so that BBR was refused. Every run passed the checker.

| Loss | Control | Slowest landing | Slowest close | Elections |
| --- | --- | --- | --- | --- |
| 5% on the leader's links | Cubic | 2.9 s | 3.3 s, from 53 | 1 |
| 1% and then 5% on all | Cubic | 6.7 s | 9.6 s; 0.3.0 had 29 | 0 |
| The same | BBR between replicas | 2.8 s | 28 s, and 21 in another run | 0 |
| The same | BBR to readers too | 2.1 s | 17.6 s | 0 |

**Open.** With all links lossy, BBR keeps landing quick: 0.3 s at p99, against 5.2 s. But bills were later than under cubic. The delay is between the replicas and the bill, and its cause was not found.

The tests lose real packets with a socket filter, so they need no namespace. They check who gives way and what `status` names, and not the time to close.
