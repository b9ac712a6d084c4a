# What the fixes of 0.5.0 cost

Release 0.4.0 and the new code ran alternately, three times each, on one quiet AMD EPYC machine of 32 cores. Each ran `plimsoll sim WORKLOAD --tls --host-dir /dev/shm` with the workload's own seed. `peak` ran for 40 s at c11e39ee, and `real-hour` at 2d159817. Every run kept every promise.

| Figure | 0.4.0 | New |
| --- | --- | --- |
| `peak`: slowest close, ms | 455, 430, 440 | 461, 428, 442 |
| `peak`: landing p99, ms | 274, 270, 272 | 270, 270, 270 |
| `peak`: replicas' CPU-s for a million events | 13.2, 10.9, 11.3 | 11.3, 11.2, 11.7 |
| `peak`: the biller's | 3.66, 3.36, 3.53 | 3.88, 3.93, 3.94 |
| `real-hour`: the close, ms | 424, 414, 432 | 430, 426, 424 |
| `real-hour`: its backlog of 213 million events is billed, s | 14.3, 9.9, 10.4 | 11.3, 9.9, 10.4 |
| `real-hour`: the backlog's first window closes, s | 8.1, 5.7, 5.9 | 7.5, 7.4, 7.2 |

Closes take as long as before. The biller uses about 11% more CPU at `peak`, and the first close of a backlog is about 1.5 s later. [A checkpoint with every close](621-a-checkpoint-with-every-close.md) probably accounts for both.

Delivery, large files given to `append`, `mass-return` and the large workloads were not timed. By arithmetic, reading subscriptions for each window may halve the rate to Stripe.
