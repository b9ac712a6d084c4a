# 413: finding the new leader

**Problem.** After a failover, a close waits for the last host. A host waited two paces for a silent leader, and backed off for up to three paces and eight handshakes. A replica dropped handshakes that had queued for 300 ms. [Shipping lazily](412-shipping-lazily.md) would have made each of those worse.

**Chosen.**

- A new leader announces itself on the hosts' idle connections, which were called spares. A host leaves its leader for any later term at once. It must first say that it listens, since a host of 0.3.0 closes an idle connection at any message.
- Timeouts go by the number of hosts, which the leader states, and not by the pace. Silence still allows for one pace, which is the gap between heartbeats.
- Idle connections are made within 1 s plus 0.6 ms a host: 10 s with 15,000, where it was 38 s.
- Hosts' handshakes queue for up to 7 s. A host states its rank as a TLS application protocol, so replicas and readers go first, and idle connections last.

Dropping ML-KEM would save a fifth of each handshake. It was kept, because a failover should need no handshake.

| Slowest close, one run each on a shared machine, under TLS | Killed | Frozen | Cut off |
| --- | --- | --- | --- |
| 333 hosts, 10,000 events a second | 0.82 s | 0.97 s | 0.66 s |
| 3,000 hosts on four cores, 6,000 a second | | | 2.4 s |
| 15,000 hosts, 40,000 a second | 2.1 s | 3.3 s | 25 s |

The changes were not timed apart. After the kill and the freeze, all 15,000 had been welcomed within 2 s of the election. Closes with no fault took 1.2 s at the median.

**The 25 s.** Other work had just saturated the machine. The election came 3.4 s after the cut, so hosts timed out first, greeted the followers, and hung up when those were slow. A replica does not read from a connection before its welcome, so it went on counting the abandoned ones. With 20,000 descriptors it takes 16,400 hosts, and it began to refuse them. Hosts in a crowd now wait longer on a connection that is already open. A second cut after that change closed in 13.1 s, so the goal of 3 s is still missed, and no profile explains it yet. One suspect, untested, is the simulator: during a cut, each change to one connection wakes all 15,000 that wait.

**Enrolling.** 15,000 new hosts, with up to three handshakes each, were ready in 10 to 19 s on 32 cores that they shared with the replicas. Twice, at a load average of 200, they were not ready within a minute. In a profile of such a start, the leader's loop got 0.06 of a core and handshakes 1.0.
