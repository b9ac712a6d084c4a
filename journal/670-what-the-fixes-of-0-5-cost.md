# What the fixes of 0.5.0 cost

Release 0.4.0 and the new code ran alternately, three times each, on one quiet AMD EPYC machine of 32 cores. Each ran `plimsoll sim WORKLOAD --tls --host-dir /dev/shm` with the workload's own seed. `peak` ran for 40 s at 015fd97d, and `real-hour` at 2d159817. `mass-return` ran for 30 s at 3cbeaeb7, with backlogs of 20 minutes in place of six hours. Every run kept every promise.

| Figure | 0.4.0 | New |
| --- | --- | --- |
| `peak`: slowest close, ms | 449, 438, 434 | 440, 438, 432 |
| `peak`: landing p99 at 3f1b21f0, ms | 274, 272, 272 | 270, 277, 270 |
| `peak`: replicas' CPU-s for a million events | 13.3, 11.0, 11.0 | 11.5, 10.8, 11.2 |
| `peak`: the hosts' | 88.3, 82.3, 81.7 | 87.3, 81.4, 83.8 |
| `peak`: the biller's | 3.71, 3.37, 3.35 | 4.12, 3.88, 3.90 |
| `mass-return`: its 54 million events are billed, s | 1.52, 1.03, 1.09 | 1.10, 1.04, 1.04 |
| `mass-return`: live events' landing p99, ms | 279, 264, 264 | 264, 264, 264 |
| `real-hour`: the close, ms | 424, 414, 432 | 430, 426, 424 |
| `real-hour`: its backlog of 213 million events is billed, s | 14.3, 9.9, 10.4 | 11.3, 9.9, 10.4 |
| `real-hour`: the backlog's first window closes, s | 8.1, 5.7, 5.9 | 7.5, 7.4, 7.2 |

Closes and a mass return take as long as before. The biller uses about 15% more CPU at `peak`, and the first close of a backlog is about 1.5 s later. [A checkpoint with every close](621-a-checkpoint-with-every-close.md) probably accounts for both.

Delivery, large files given to `append`, early rows under `--by-tenant` and the large workloads were not timed. By arithmetic, reading subscriptions for each window may halve the rate to Stripe.
