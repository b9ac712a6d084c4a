# A connection to every replica

**Problems.** Under TLS a failover made every host shake hands with the new leader, and often with a follower first. And a host that was cut off from the leader alone stalled
its cell for the whole cut.

## Spares

[Copies](163-fan-out.md) need a connection to each follower anyway, so the same one takes the next hello. A follower that refuses a hello keeps the connection, since hosts ask
several times during an election. A spare sends nothing; TCP's keep-alive finds a dead one. A replica acknowledges a hello on a spare at once, so a dead spare costs what a dead dial does.

A test forbids a host all new connections and kills the leader: its watermark moves again in 0.54 s. **But we measured no gain in time.** These are `failover` with 1,600 hosts under TLS, one kill, on a quiet 32-core
machine, taking turns:

| | Longest stall, ms | Elections | Store CPU-s a million |
| --- | --- | --- | --- |
| Before (`2f299f2`) | 1,253, 1,050, 863 | 1, 1, 1 | 54, 52, 52 |
| With spares (as in `a63bf4c`) | 1,391, 795, 1,248 | 1, 1, 2 | 50, 47, 45 |

The election itself is 0.4 to 1.0 s of that, and 32 cores make light of 1,600 handshakes. The kill also came 8 s into the run, when some hosts may not have dialled their spares. We did not find the cause of the second election.
Other commits lie between the two rows, so the CPU shows only that spares cost little. Larger cells, and replicas with few cores, are where spares should matter, and were not measured.

### With 4,000 hosts

Later we pinned each replica to four cores of a quiet 32-core machine, and killed the leader once, long enough after the start for all spares to be open. A build that dials no spares took turns with it, with seeds 911 to 913.

| | Slowest close, s | Longest stall, s | Cores that the new leader used |
| --- | --- | --- | --- |
| With spares | 2.9, 3.7, 3.8 | 0.9, 1.0, 1.4 | Up to 1.7 |
| Without | 4.9, 6.9, 6.4 | 3.1, 2.2, 2.2 | Up to 3.6 |

Each run had one election and passed the checker. So spares stay. The goal of 1.5 s is still missed while the leader has cores to spare, and the slowest close is far longer than the longest stall.
We suspect the pace, which a new leader doubles and by which hosts delay their return, and did not test that. This was not run on separate machines.

## Carrying

A follower passes the host's bytes to the leader as they come, so the leader still sees a slow block arrive, and the follower holds none. It vouches for the host's certificate, as it does for a forwarded request.
In a test on real processes the watermark moves 2.0 s after the cut.

The hard part was when to ask.

1. **When the leader has not answered for a second.** That is also true of every host that returns from an outage of its own. Up to half of them were carried into a mass return, and those behind a slow follower took 45 s
   where the rest took 23.
2. **And unless every address was silent.** The first hello goes out before anything has answered, so half were still carried. The simulation also found hosts that were never carried, with addresses of removed replicas in their turns.
3. **When refusals have named one leader for a second, with no long silence between them, and it has been tried meanwhile.** This needs no count of replicas, and is the rule.

A carried host goes on dialling the leader for a spare, and moves back when it gets one.
