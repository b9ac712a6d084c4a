# What ending the wrong bills cost

Release 0.5.0 and commit 5e7c0041 ran alternately, three times each, on one AMD EPYC machine of 32 cores that ran nothing else. Each ran `plimsoll sim WORKLOAD --tls --host-dir /dev/shm` with the workload's own seed. `peak` ran for 20 s. `quarter-bill` ran for 65 s, which is two closes, with `--postgres --db-delay 7ms`. Every run kept every promise.

| Figure | 0.5.0 | New |
| --- | --- | --- |
| `peak`: slowest close, ms | 436, 438, 440 | 446, 434, 438 |
| `peak`: landing p99, ms | 276, 274, 274 | 274, 268, 272 |
| `peak`: replicas' CPU-s for a million events | 15.7, 13.3, 12.1 | 13.1, 11.9, 11.4 |
| `peak`: the hosts' | 97, 97, 88 | 93, 87, 81 |
| `peak`: the biller's | 5.2, 4.8, 4.4 | 4.7, 4.3, 4.3 |
| `peak`: bytes an event on a replica | 28, 32, 30 | 31, 34, 33 |
| `quarter-bill`: slowest close, ms | 1,532, 1,237, 1,212 | 1,499, 1,163, 1,245 |
| `quarter-bill`: landing p99, ms | 206, 200, 193 | 1,565, 193, 193 |
| `quarter-bill`: the biller's CPU-s for a million events | 4.1, 3.7, 3.6 | 4.2, 3.6, 3.6 |
| `quarter-bill`: the biller's memory, MiB | 3,408, 3,601, 3,309 | 3,862, 3,625, 3,446 |

Closes and CPU are unchanged. In the new code's first run the machine's host withheld 127 CPU-seconds, against 3 to 33 in the others, which may explain its slow landings. The bytes at `peak` include a tail of the log that is not packed yet, which is much of so short a run. Their rise was not traced.

Trackers, delivery, a mass return and the large workloads were not timed here.
