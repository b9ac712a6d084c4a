# Live events over capped paths

**Problem.** In `bench/paths.sh` live events waited 436 to 561 ms at p99, against a goal of 150. We took that for a fault in the flow control.

Printing the leader's state four times a second showed where they waited. In the first second 100 hosts sent 42 MB on 24 MiB of credit, since any credit lets a host send a whole block.
That took three seconds to drain at 20 MB/s, behind 4 MiB in flight, which is 200 ms. Once copies flowed, p99 was 160 to 240 ms.

## Two designs that lost

These ran on four cores that were nearly full, so they are noisy. Each cell is seconds until billed, and live p99 in ms.

| | Runs |
| --- | --- |
| Unchanged, seeds 811 to 813 | 12.9, 473; 12.2, 401; 12.5, 432 |
| Credit starts at 8 MiB and follows the rate, so there is no `draining` state (`1e3d721`), in turn with those | 13.2, 399; 13.3, 406; 13.0, 342 |
| And the throttle may fall to 1 MiB when commits are 40 ms late (`f8f7bff`); and when 100 ms late. One run each, with a checker reading | 13.2, 293; 13.5, 305 |

Both bought a little latency with time to bill, which is the wrong way round: while a return lasts, no live event's window can close. The smaller credit also failed
`TestHostsThatSitOnCreditDoNotStopOthers`, since fewer hosts are tried in each lease. `d465f19` took both out.

## The wrong guess

The script has a fifth of the real rates, but blocks, credit and the throttle keep their sizes, so each is worth five times the wait. One block of 650 kB alone takes 32 ms on a path.
With `TIMES=5`, on a quiet 32-core machine, 126 million events with ids:

| One run each, of `1e3d721` | MB/s once copying, of 300 | Live p50; p99, ms |
| --- | --- | --- |
| As it is. Some hosts missed the start, so the run failed. | 297 | 29; 72 |
| The throttle tolerates 30 ms, not 7 | 297, and later 200 | 51; 96 |
| Always 16 MiB in flight | 296 | 72; 210 |

We put the fall to 200 down to [fresh pages](35-the-start-of-a-return.md#fresh-pages), and did not check. [Real machines](212-a-return-on-separate-machines.md) then agreed with the first row.
The script's default rates are good for comparing throughput and faults, and not latency.

## The same paths for the release and PostgreSQL

At the default rates, with the readers' paths now capped too. `d4861ce` took turns with the others on four cores, with seeds 841 to 843, and every check passed.

| 25 million events with ids | Read and decoded, s | Billed, s | Live p99, ms |
| --- | --- | --- | --- |
| Now | 13.0, 12.8, 12.5 | 10.8, 10.7, 10.8 | 496, 492, 426 |
| Release 0.1.0 | 26.3, 26.3, 27.2 | 26.4, 26.5, 27.4 | 395, 447, 442 |
| PostgreSQL with two standbys | 36.3, 36.4, 36.1 | | |

The checker, which takes the ids, ends 2 s after the biller. In a traced run it stayed with one replica until it was about 100 MB behind. Probably the frames that would have told it so were
waiting in its own sockets. We left that alone.
