# Peak and failover against release 0.3.0

Release 0.3.0 and commit `e69c231e` ran alternately on one quiet AMD EPYC machine of 32 cores, under TLS, with journals in memory. `failover` ran for 50 s and `peak` for 45 s. Every run kept every promise, and each fault took one election.

| Figure | 0.3.0: seeds 6205, 12216, 7986 | 0.4.0: seeds 32687, 14967, 31866 | Goal |
| --- | --- | --- | --- |
| `failover`: slowest close, ms | 1,028, 1,020, 815 | 590, 913, 868 | 1,200 |
| `peak`: slowest close, ms | 436, 442, 455 | 444, 453, 444 | 1,000 |
| `peak`: replicas' CPU-s for a million events | 34.9, 34.5, 30.1 | 14.2, 12.1, 11.7 | 8 |
| `peak`: landing p99, ms | 43, 44, 42 | 272, 268, 268 | 300 |
| `peak`: bytes an event | 38.3, 38.4, 40.0 | 31.2, 33.3, 31.8 | 25 |

Runs this short overstate the bytes, and understate the CPU, since the last segment is not yet packed.

## With one replica that packs

Commit `0569df88` ran in the same way, with `failover` for 48 s and `peak` for 40 s. Every run kept every promise. In the runs with a star, the machine waited 440 to 1,150 CPU-s for its host.

| Figure | 0.3.0: seeds 17558, 1627, 2991* | 0.4.0: seeds 24517, 9552*, 16446* |
| --- | --- | --- |
| `failover`: slowest close, ms | 1,012, 1,024, 3,277 | 827, 1,499, 1,303 |
| `peak`: slowest close, ms | 432, 430, 1,045 | 432, 5,866, 2,474 |
| `peak`: replicas' CPU-s for a million events | 29.7, 30.2, 43.1 | 11.1, 15.7, 14.6 |
| `peak`: landing p99, ms | 43, 42, 395 | 272, 2,966, 1,704 |
| `peak`: bytes an event | 43.6, 44.9, 34.4 | 26.8, 26.5, 24.8 |

The same code then ran on a quiet machine. In `peak`, 0.3.0 took 34.1, 30.0 and 30.5 CPU-s. With seeds 8820, 24380 and 19924, 0.4.0 took 11.5, 11.4 and 11.2, its slowest closes were 442, 434 and 426 ms, and landing's p99 was 272, 272 and 270 ms. The whole of `real-hour` closed in 414, 420 and 430 ms.
