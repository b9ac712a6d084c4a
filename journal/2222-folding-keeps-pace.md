# 2222: Folding keeps pace with closing

**Problem.** By waiting, `fleet-return` took 51 s on 64 machines, and the biller peaked at 7.3 GiB. It folded as fast as it could read, far ahead of the window that it was closing. While it did, the kernel had up to a third of the machine. In a scaled copy, a fifth of the CPU went to copying and clearing memory, and windows closed at 75 a second until folding ended, and at 240 afterwards.

**Decision.** While a backlog is read and the queue of sealed slices is full, folding waits for the closing stage. It goes on once no slice has been taken for 250 ms, so live usage and the tails do not stop behind a database that is down. Folding once ran ahead because packed segments were slow to read, which they [no longer are](224-joined-pages.md).

**Figures.** A new biller with 3 GiB caught up on 156 million events in 2,160 windows, from 4 cells into PostgreSQL 7 ms away. All shared five cores of a busy machine. The two builds ran alternately.

| | Seconds | Kernel CPU-seconds | Peak MiB |
| --- | --- | --- | --- |
| Before | 12.3, 10.2, 11.2 | 7.6, 2.7, 4.4 | 2,597, 2,558, 2,551 |
| After | 10.2, 9.8, 10.5 | 1.9, 2.5, 2.6 | 2,218, 2,252, 2,243 |

**What stands in the way.** At full size the machine was 75 to 95% busy nearly throughout, so the rest is work and not waiting. Each of 60,000 sandboxes is billed in each of 2,160 windows. In the second half, a window took the closing stage 16 ms. At that rate all would take 35 s.
