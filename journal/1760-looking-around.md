# 1760: a host looks around

**Problem.** A host tried one replica at a time, and waited long on each in a large cell, since hanging up on a crowded replica only adds a handshake. That [let the cutoff pass it](bugs/bug-3700-a-healthy-host-is-passed.md). It also made a failover wait for any host with no idle connection to the new leader. In `big-cell` a host opens those within 15 s of its own start or the replica's.

**Choice.** The waits stay. But when a replica is half a second late, the host asks all the others at once whether they lead, and dials those that it lacks. The leader answers with its usual announcement, which ends the wait.

| Option | Why not |
| --- | --- |
| Send the hello to two replicas at once | A hello can enrol, fence or displace a session, and the shipper would need two attempts' state. |
| Shorter waits | A crowded leader would get a new handshake from each host that it was about to answer. |
| Open idle connections at once after a welcome | After a restart of the cell that triples the handshakes at the worst time, and a dead idle connection still costs the whole wait. |

A replica can have a given address and an advertised one. A host looks only at addresses of the kind that it is using, or it would leave a slow leader for that leader's other name.

## Where a failover's time went

In [the last run of `big-cell`](1560-where-the-time-goes.md#with-the-new-biller-and-the-cutoff) on 13 machines, each fault struck 0.3 s before a window's end. Times count from that end, in seconds.

| | Killed | Frozen | Cut off |
| --- | --- | --- | --- |
| A new leader | 0.14 | 0.17 | 0.17 |
| Half of the hosts' bounds have landed; 90%; all | 1.3; 1.7; 2.5 | 1.3; 1.6; 4.2 | 1.3; 1.7; 2.6 |
| Sealed | 3.0 | 4.2 | 7.7 |
| Billed | 3.4 | 4.9 | 8.7 |

- **Cut off** was not slow at all. The workload's churn destroyed a host at about that moment, and a new leader spared it for 7.5 s. Had it been a host with a lasting disk, the cutoff would have waited 8.3 s.
- **Frozen** waited for a few hosts that sent their bounds after 3.8 s. That is just what a relayed host takes to give up a silent leader. So they probably had no idle connection to the new one, which had restarted 15 s before. Such a host now looks around 1.5 s after the last word.
- In all three, the rest is hellos, and sending a second of events again on links that were two thirds full. The hellos take the leader's loop 0.3 s, by `BenchmarkANewLeaderWelcomesALargeCell` on a shared machine.

**A wrong guess.** We expected a follower that was sent the log twice, or a storm of handshakes. The replicas' logs show neither.

## The new leader's grace

A large cell's leader waited up to 9 s for a host that it had yet to hear, in case 15,000 were queueing for handshakes. A crowd shows itself, though: hosts keep arriving. So the grace now ends after 5 s, as in a small cell, unless a silent host has come back within the last second. The old figure is the limit. A host of 0.5.0 that rests and has no idle connection can need 6 s, and may be passed once.

## Outages and overload

Each is one run under `plimsoll sim`, with replicas, biller and real hosts all on four cores of a busy machine.

| Run | Result |
| --- | --- |
| 333 hosts under TLS with numbered blocks, and 25,000 events a second; the leader is frozen, cut off and killed | Closes take 0.44, 0.47 and 0.43 s, with one election each. |
| 1,000 such hosts, and each replica takes in at most 22 Mbit/s | 1.05, 0.87 and 0.90 s, against 0.5 with no fault |
| 3,000 hosts under TLS; every replica is killed for 2 s | Level 10.9 s after the restart. Starting those hosts takes 11.8 s, so it is nearly all handshakes. |
| 1,000 hosts under TLS, of which 200 join and retire each second | Closes take 0.9 to 1.6 s, and no host is passed. The hosts' own process is overloaded. |
| 1,500 hosts with grants; the replicas share a core with 40 busy loops for 20 s | Level 2.6 s after the relief, with no election |
| The same hosts with 200 sandboxes each; every replica is killed for 12 s | Level 3.9 s after the restart |

15,000 light hosts never reconnected on those cores, because each gave up its handshake after 3 s and queued another. A real host waits 10 s, and a light one now does too. Light hosts have no idle connections, so they cannot time a failover.
