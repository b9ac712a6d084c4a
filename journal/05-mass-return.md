# The mass return, one bottleneck at a time

All figures are from a quiet 32-core EPYC virtual machine, with three replicas on one disk, the biller and
the checker beside them, and journals on tmpfs. Such machines differ: one disk test gave 781 MB/s on one
run and about 2,500 on the next. Figures marked * are single runs of a build with timers added, and show a
direction only. [Performance](341-the-figures-of-three-releases.md) has the final ones.

## 1. Bytes and decoding

[Columns](03-encoding.md) halved the bytes, and [frames](04-transport.md) took 324 million events from 5.3 s
to 3.7 s. That was 270 MB/s to each replica, on a disk that took 800.

## 2. Fresh pages

The profile was flat, and a quarter of the cores were idle, so the limit was a wait. We guessed the sync.
Timing each step of a write showed the opposite: a sync of 2.5 MB took 2.5 ms, and *copying it into the
page cache* took 8 to 12 ms. We take that to be the first touch of each page, which in a virtual machine
faults in the host. A log that is written once touches new pages for ever.

| 648 million events* | Read in | Copy of one write |
| --- | --- | --- |
| As it was, 6 MiB in flight | 11.6 s | 9 to 15 ms |
| Old segments dropped from the cache, so that their pages are reused | 7.8 s, on a noisy host | 2.4 to 3.7 ms |
| Also starting write-back after each large entry, with 4 MiB in flight | 6.6 s | 2.1 ms |

That is `5aa6fc5`. `O_DIRECT` for the middle of large writes took 17 s, but its run was disturbed by the host,
so it is not disproved. We left it because readers would then fetch every byte from the disk.

## 3. The window

With a fixed 4 MiB of backlog in flight and commits of 13 ms, the rate cannot pass 320 MB/s. But all that
is in flight stands in front of the next live entry, so the headline and live latency pull on one knob.

| In flight* | No ids: 486 million events | Live p99 | With ids: 81 million | Live p99 |
| --- | --- | --- | --- | --- |
| What commits in 16 ms (about 6 MB) | 4.7 s | 64 ms | 6.2 and 7.1 s | 132 and 166 ms |
| What commits in 40 ms (about 13 MB) | 5.1 s | 123 ms | 4.5 and 4.8 s | 102 and 103 ms |

Without ids the machine is then short of CPU, and a larger window buys only delay. With ids it buys a
third. We kept 16 ms (`1686c02`), since live hosts come first. A controller that grows the window only while
the rate grows with it might get both; [pacing](34-pacing.md) made it needless.

## 4. Copying while the disk syncs

A write was a copy and then a sync, one at a time. Now the next copy runs during the sync (`874e228`; its
parent is the other side). It acknowledges nothing, so the rules of durability are untouched. In three pairs*,
the times were 5.56 against 4.96 s, 8.08 against 6.29 s, and 6.50 against 6.89 s. Live p99 was lower in all three.

## What did not help

- **A laxer garbage collector.** `GOGC=400` doubled a replica to 860 MiB for a gain within the noise, and
  a ballast of 200 MiB gave none.
- **Handing out each large entry before building the next.** A write waits 1 to 3 ms for the loop to finish
  marshalling. Three alternating runs gave 5.93 s before and 6.01 s after, so the change was dropped.

## What remains

Without ids, about 25 of the 32 cores are busy: the leader 6, the biller 5.5, the checker and its reader 3,
the followers 2.5, and the simulated hosts the rest. No function has more than 6% of the profile. Each event
is decoded by the leader, the biller and the checker, where a peer's is decoded once, with no live traffic.

With ids the cores were half idle and the disk did a third of what it can. We blamed the leader, whose Raft
library applies an entry only once it is on the leader's own disk. [Changing that](33-leader-disk.md) gave
little. [Pacing](34-pacing.md) has the real causes, and replaces the window and the write-back above.
