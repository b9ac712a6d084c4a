# 1950: the tail of a failover

**Problem.** In [two runs of `big-cell`](1560-where-the-time-goes.md#with-numbered-blocks-and-abridged-transcripts), the last host landed 3.1 to 6.3 s after a failover, and nine tenths within 2.7 s. The goal for the close is 3 s.

## The cause

The hosts' logs of the first run say when each heard the new leader's announcement. With the old leader cut off, all should have heard it by 0.35 s.

| Seconds after the window's end | 0.1 to 0.45 | To 0.65 | To 1.0 | To 1.5 | To 1.8 | To 2.3 |
| --- | --- | --- | --- | --- | --- | --- |
| Hosts that heard it | 10,712 | 1,838 | 1,018 | 887 | 26 | 334 |

The later ones came in waves, at 0.5, 1.1 and 2.1 s, on every machine at once. Those are TCP's timeouts, which begin at about 0.25 s and double. The next would be at 4.1 s, and two of the six tails ended at 4.2. A new leader sends each host about six packets, and its machine's tunnel dropped many of them for a second and a half. So a short overload silenced some connections for more than twice as long.

A host whose connection is silent for 2.4 to 3.7 s gives it up. It then [passed that leader over](bugs/bug-4281-a-host-passed-over-a-leader-that-was-well.md), and could wait on the frozen replica. That is probably the rest of the tail.

In a later run of `big-fleet`, the tunnel's own counter showed that three leaders had lost 0.8 to 1.8% of all that they sent. Followers lost under 0.1%.

## The options

Four cores cannot hold the cell, so each run had a fifteenth of it: 1,000 real hosts under TLS, with the pace, timeouts and rate of announcements of 15,000. A firewall rule dropped what a replica sent beyond 5,000 packets a second, with bursts of 50. That showed the same waves and the same tail. The machine was shared, and each fault struck 0.3 s before a window's end.

| The close, s | Killed | Frozen | Cut off |
| --- | --- | --- | --- |
| Before | 3.4 | 3.6 | 2.2 |
| Linear timeouts alone | 2.1 | 3.6 | 3.8 |
| **With Reno** | 1.9 | 1.8 | 2.2 |
| And announcements at a quarter of the rate | 1.6 | 1.9 | 1.9 |

Two more pairs, with fresh seeds, timed the code as it landed. Every promise was kept in each run, and no host was passed.

| The close, s | Killed | Frozen | Cut off |
| --- | --- | --- | --- |
| Before | 3.4, 3.6 | 3.7, 3.8 | 3.7, 2.7 |
| After | 2.2, 1.5 | 2.1, 2.9 | 1.8, 1.9 |

The 2.9 s was two hosts whose welcome probably outlasted the steady resends. So an overload of over two seconds still has a tail.

**Choice.** A replica sets `TCP_THIN_LINEAR_TIMEOUTS` and Reno on each host's connection. It sends only small messages there, so the congestion control costs nothing. What a host sends keeps its machine's own settings, since a backlog can need BBR.

**A wrong guess.** The option alone changed nothing. These machines use BBR by default, and the kernel then takes a connection for one in its first slow start, to which the option does not apply. One connection that lost everything resent after 0.2, 0.4, 0.8, 1.7 and 3.3 s under BBR, and every 0.21 s until 1.7 under CUBIC.

Slower announcements gained too little to tell from chance, and would cost 0.7 s on a network that drops nothing.

## Two other tails

**Some host hears of its bound 1.3 s after every window's end.** That is by design, and no close waits for it: most steady windows of the second run were sealed by 0.8 s. The leader does not answer a message that has only a bound. Its next heartbeat says that the bound has landed, up to 1.1 s later.

**An append with `--ack landed` has a p99 of 0.37 to 0.70 s**, against a goal of 0.15. That is not mended. If over 1% of the leader's packets are lost, the p99 is at least one of TCP's timeouts, or 0.2 s, above the usual time. The leader writes an entry's acknowledgements in one burst, and a tunnel that is short of a core for a few milliseconds overflows. Spreading the burst would delay every append on a sound network, and could be tuned only on those machines.

## The replicas' CPU

No simple gain was found, and the goals of 2.5 and 6 CPU-s for a million events are still missed. One run of `peak` on a shared machine took 7.4. The profiles are flat, and mostly cache misses and system calls for each message.

| Share of a leader | `big-fleet` | `peak` |
| --- | --- | --- |
| Writing acknowledgements | 17% | 22% |
| Reading and checking messages | 25% | 21% |
| The loop | 33% | 22% |

The review of open connections' certificates takes 1.5% of a large leader and 3% of a follower. It was left, as it enforces revocations.
