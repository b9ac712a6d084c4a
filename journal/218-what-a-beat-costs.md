# What a beat costs

**Problem.** The replicas took 35 CPU-s for a million events, the release 31, and the goal is 20 with a p99 of 50 ms. At a third of the load they used over half as much, so most of it goes on beats and messages, and not on events.

`peak` for 15 s under TLS, two runs at a time on 16 cores each. Only the release packed a segment in that time, which costs about 3.

| | CPU-s a million | Landed p99, ms |
| --- | --- | --- |
| The release | 40.7, 27.5, 28.7 | 43, 40, 40 |
| As it was | 38.9, 28.8, 27.9 | 45, 41, 41 |
| 1. Sockets read and written without telling the scheduler | 29.3, 29.9, 32.1 | 46, 44, 50 |
| 1, and gathering for 10 ms in place of 5 | 30.1, 31.1, 28.8 | 49, 49, 52 |
| 2. 1, and gathering until a lull of 2 ms | 26.7, 26.3, 23.7 | 45, 47, 44 |
| 2, and a beat of 35 ms | 21.4, 20.3, 19.7 | 55, 54, 55 |
| 1, 10 ms, and acknowledging only with heartbeats | 23.2, 23.6, 21.3 | Cannot be measured |
| 1, 10 ms, and one processor | 26.1, 28.4, 23.2 | 48, 51, 47 |

- **The lull stays** (`36bd6cb`). A replica synced 60 to 75 times a second for 40 beats, since a burst often outlasted 5 ms.
- **Unannounced system calls gained nothing**, and never reached the main branch. Go's monitor thread was 14% of a profile on a busy machine, so we had expected most from this.
- **A slower beat misses the other half of the goal.** Alone on the machine, for 18 s, 25 ms gave 31.6, 29.0 and 30.4 CPU-s with a p99 of 42 to 44 ms. 35 ms gave 23.8, 25.9 and 26.8 with 53 to 55, and one run of 30 ms gave 28.1 with 48.
- **Late acknowledgements** save a fifth. But the simulator times a landing by its acknowledgement, so nothing would show that the p99 held, and `WaitLanded` would take up to 170 ms. It is the next thing to try, with a flag for batches that somebody waits for.

With packing, 20 would take both of the last two.

## Packing had been put off

Short runs ended with 109 bytes an event, where the release had 58. Any read that stopped short of the log's end marked its reader as behind, and kept the newest segments unpacked for 5 to 10 s. The biller's
[second readings](217-a-reading-before-every-bill.md) did that every second. So the regression had been larger than it looked. A reader within 32 entries of the end no longer counts (`7dd1a0c`).

## Idle hosts

`idle-cell`, over 20 s on four cores of a busy machine, under a profiler. One run each.

| | Leader's cores | GB written a day |
| --- | --- | --- |
| Before | 0.53 | 20.5 |
| After (`6a82369`, `0d22a56`) | 0.37 | 4.3 |

- The log grew by only 7 GB a day. Most of the rest was a checkpoint of 4,000 producers every 5 s. A large one now waits, for up to two minutes, until the log has grown by eight of its size.
- [Rests](170-hosts-that-rest.md) were held to 1.2 s because a host counts as gone after 2. Its silence now counts from the end of its rest, which lasts up to 3 s. A frozen host is so named after 5 s at worst, and rest ends 8 s before a window does.
- A tenth of the CPU was the simulator's own requests for the watermark, each of which looked up every producer.
