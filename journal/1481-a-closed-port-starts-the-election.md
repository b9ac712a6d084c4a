# 1481: a closed port starts the election

**Problem.** Followers waited 400 ms for a leader whose process had been killed, though its connections had closed.

**Choice.** When a follower's connection to a peer ends, it dials again for 300 ms. If the port refuses and the peer led, the follower forgets it, tells the others where its log ends, and campaigns in its usual turn from 50 ms on. A closed connection alone is no evidence, since those also end when they are idle or silent. A follower that is wrong loses its pre-vote, as the others still hear the leader.

Two things undid the gain, and each has a planted bug:

- The dead leader's last heartbeats can arrive after the news. So its messages are dropped for 400 ms.
- A write that is under way put the campaign off by a whole timeout, as if it were an election's. Now it only waits for the write.

| From the news to a new leader | |
| --- | --- |
| 100 seeds, with three and five replicas | About 0.1 s, in one election |
| 2,000 hosts on five shared cores | 110 and 190 ms |
| `big-cell` on 13 machines | 140 ms |

**The news itself is slow in a large cell.** Linux frees a killed process's memory, and then closes its descriptors from the highest down, so the port closes last. With 1 GiB and 15,000 connections, the first closed after 0.2 s and the last after 0.4 s, which is the usual timeout. Copies of the port and of the replicas' connections at high descriptors would gain up to 0.2 s, and were not built. On five shared cores, 2,000 hosts' reconnections hid the gain altogether: the slowest close took 0.8 s before, and 1.1 and 1.6 s after. That loss did not repeat on four shared cores under TLS, with three kills in each run. The slowest closes of 800 hosts took 1.4 and 0.9 s before, and 1.2 and 0.9 s after. Those of 2,000, which overload the cores, took 10 and 7.9 s before, and 7.7 and 3.0 s after.

**A leader that stops** now hands over to the follower with the most hosts' connections, if that is level. In a rolling restart the other has just come back, and each host would need a handshake.

**What is left.** In `big-cell` a window is sealed 3.4 s after a kill, and 3.8 s after a pause or a cut, against 3.0, 5.0 and 4.3 s before, in one run each. Half of the hosts have sent their bounds again after 0.9 s, and the last after 2 to 3 s. A second of outage is 75 MB, on paths that carry 110 MB a second.
