# A return on separate machines

**Problem.** [Fan-out](163-fan-out.md), [reading from every replica](168-reading-from-every-replica.md) and [local ids](169-local-ids.md) had run only in network namespaces.
The goals were 972 million events billed in 25 s with local ids, and with the ids shipped 75% of the ceiling, both with a live p99 of 150 ms.

We had the machines for 35 minutes: three replicas and a biller with 8 cores, a checker with 4, and two sets of machines for hosts, 12 and 10, with 4 each. The ceiling, in one run of 14 s for each route, was
83 to 90 MB/s by the leader, 199 to 212 by relay, and 266 to 326 by fan-out, depending on the replica.

## Every run that passed the checker

Replica A was slower than the others, and used about half as much CPU again for the same live load. It had been as quick as they in the first ten minutes, when the ceiling was measured. Who leads is chance.

| Build | Workload | Seed | Machines for hosts | Leader | MB/s while copying | Billed, s | First hour, s | Live p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2678000` | Ids shipped | 77112 | 12 | B | 300 to 350 | 59.7 | 11.5 | 81 |
| | | 77124 | 10 | C | 290 to 350 | 61.0 | 12.7 | 81 |
| | | 77125 | 12 | A | 160 to 200 | 104.1 | 18.2 | 142 |
| `2678000` | Local ids | 77121 | 12 | A | 130 to 150 | 27.4 | 6.3 | 209 |
| | | 77122 | 12 | A | 150 to 175 | 25.0 | 5.6 | 289 |
| | | 77123 | 12 | A | 150 to 175 | 22.4 | 5.4 | 146 |
| With `b949c64` | Local ids | 77131 | 10 | B | 225 to 260 | 21.3 | 5.9 | 100 |
| | | 77132 | 10 | A | 160 to 230 | 23.6 | 7.1 | 393 |
| | | 77133 | 10 | B | 280 to 325 | 18.5 | 3.9 | 118 |
| | No ids; the throttle switched back and forth | 77130 | 10 | A | 50 to 120 | 33.0 | 9.5 | 317 |
| Release 0.1.0 | No ids; read in 21.4 s | 77123 | 12 | | | 83.8 | 19.7 | 134 |

- The builds had tracing compiled in. All but the first remembered only 192 MiB of retry ids on each host, to write the backlogs sooner. That changes nothing that is shipped.
- Runs that were waiting for their start idled on the same replicas.
- PostgreSQL took 170 s for 162 million events, where we had allowed 70. So it overlapped 77130, 77131 and 77132, and they it. That is why 77130 shows nothing, and why we give only a bound for PostgreSQL.
- The release's biller was still working when 77124 began, and they shared its machine for 24 s. Its checker read during the return. The release did not run with ids.

Five more runs failed before their return, because a machine had not written its backlogs by the start. We allowed two to five minutes, shared between runs, and the largest host has 43 million events for one core.
In a profile of a large host, a third of the time went on looking up retry ids in files. The simulator now begins with the largest hosts.

## The throttle under a slow leader

With A leading, the credit sat in the leader's queue and the throttle at its floor. Commits took 20 to 30 ms, against a quickest of 7, and 4 MiB in 25 ms is 170 MB/s. The delay looked like A's own, since it had 5.5 of 8 cores busy.
The floor was chosen for bytes that cross the leader's links, which copied blocks do not. So `b949c64` allows 4 MiB more during fan-out.

A then landed 230 MB/s, and live p99 in those seconds rose from about 110 ms to 140. **That rests on one run**, with other machines for the hosts. Under B it made no difference that we could see.
Tolerating 30 ms or always allowing 16 MiB [cost more latency](213-live-events-over-capped-paths.md#the-wrong-guess) in namespaces.

On one machine, where fan-out also turns itself on, it may cost a little. `mass-return-ids` cut to 10 s, in turn, with seeds 921 to 924:

| | Billed, s | Live p99, ms | The virtual machine waited for its cores, s |
| --- | --- | --- | --- |
| With the 4 MiB | 11.0, 9.0, 8.2, 7.2 | 175, 98, 92, 75 | 29, 4, 5, 0 |
| Without | 8.1, 8.2, 7.2, 7.9 | 73, 81, 65, 79 | 4, 1, 1, 1 |

The times follow the last column, and the one quiet pair shows no loss. We kept it for the real machines.

## What remains

- **The first two or three seconds** run at half the rate or less, and have the slowest live events, while 300 hosts connect and the first blocks go without copies. They decide the p99 of a 20 s return.
- **With local ids under a quick leader, the biller is the limit.** The log was complete about 6 s before the bill, and the biller used 4 to 5 of its 8 cores. Its profile is flat: system calls 13%, copying 7%, and nothing else over 5%.
- **The leader** spends 45% of its CPU checking blocks, 15% receiving them and 10% on its loop.
- We expected misses and late copies at five times the namespaces' rate. The traces that we read had no miss, and followers used 97% of what they were sent.
