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
