# The slowest requests in a return

## Twenty handshakes a host

Live events waited 200 ms at the start of a return under TLS, and [more processors](35-the-start-of-a-return.md) had not helped. We had counted 300 handshakes. But a host that is cut off keeps
[about twenty dials pending](42-reconnecting.md), and when the network came back each of them shook hands. The first dial that a replica accepts now ends the others (`749e39b`).
The simulator heals all dials in one instant, where real ones are spread by TCP's retries, so it showed this at its worst.

`mass-return-ids` under TLS with `span: 30m`, `return_at: 100ms` and `duration: 4s`, journals on tmpfs, on a quiet 32-core machine, taking turns:

| | Live p99, ms | Read in, s |
| --- | --- | --- |
| Before (`2f299f2`) | 317, 266, 252 | 4.6, 4.4, 4.2 |
| After (as in `a63bf4c`, with fan-out and other changes too) | 123, 120, 101 | 4.4, 4.7, 4.1 |

The goal of 50 ms is still missed, and what remains has not been profiled.

## A live host that stumbles

A host that stalls for three seconds has a backlog, with the newest bound of all. Oldest first, it waited for the whole return: a live p99 of 43 s in one run with a failover on a busy machine.
Backlogs of up to 256 KiB now go before the rest.

## Slow disks

The allowance in flight grew only while commits took within 7 ms of the quickest. An entry also waits out the sync before its own, so with syncs of 100 ms it never left its floor.
The margin is now the larger of 7 ms and 1.25 times the quickest commit, which is measured afresh after a second at the floor. In a model of such a disk the throttle passes over 85% of what 16 MiB in flight allow.
[Fan-out](163-fan-out.md) has a run on real processes.
