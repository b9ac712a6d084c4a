# Pacing the return, and the stalls in it

**Problem.** With ids, a return ran at 320 to 370 MB/s to each replica with a third of the cores idle, and live
p99 was 94 to 195 ms. We had [blamed the leader's disk](33-leader-disk.md), and that was a small part.

Figures are single runs of a build with timers, for 81 million events with ids (30 minutes of backlog) and 9 to
11 s of load. The machines were 32-core EPYCs that differ by about a tenth, so they show a direction only.
[Performance](341-the-figures-of-three-releases.md) has the final ones.

## Where a live event's time went

| Step, during the return | Before: median, p99 in ms | After |
| --- | --- | --- |
| Due until saved on the host | 0.4, 10 | 0.4, 11 |
| Waiting for the beat | 5.3, 22 | 5.2, 21 |
| To the leader's goroutine | 0.2, **42** | 0.1, 4 |
| Waiting for the loop | 0.1, **82** | 0.2, 4 |
| Waiting for an entry | 1.8, 5 | 0.6, 6 |
| Commit | 13.8, **88** | 9.5, 25 |
| Acknowledgement, to the host | 1.7, 15 | 1.5, 11 |

It was not the disk. Three plain writers, each syncing 900 MB/s in even pieces of 640 KiB, had a median of 3 ms.

## Four causes

1. **Backlog moved in lumps.** One sync acknowledged most of the allowance, the leader refilled it at once, and the
   link, the copy and the disk each stood idle in turn. So a larger allowance bought only delay: 8.8 MB in flight
   gave 392 MB/s, and 5.1 MB gave 348. Backlog is now spread over the round trip, as TCP paces its packets
   (`b205a1c`). That gave about 440.
2. **The packer stopped the leader**, for 100 to 150 ms at the start of a return. The segment that is part live
   and part backlog grew a slice to tens of megabytes. We take it that a collection waited for a copy that Go
   cannot interrupt. Sizing the slice first did not end the stalls. Not packing while the log grows by 80 MB/s
   did (`b205a1c`), and the rate rose to 530.
3. **Too few processors.** [Fitting them to the CPU used](06-steady-state.md) left a follower 4 or 5, but a
   thread in a system call holds one. p99 was 95 ms with the fit and 69 with all 32. With 32, though, the leader's
   threads queued twice as long as with 12. A replica that writes 50 MB/s now gets at least 12 (`4620b82`).
4. **Collections.** With `GOGC` at 300 the leader has 11 in a return where it had 47, and is stopped for under
   20 ms in all where it was for 60 to 120. The price is memory, so the limit fell from 800 to 700 MiB.

## The allowance

| Backlog in flight | MB/s | Live p99 |
| --- | --- | --- |
| What commits within 7 ms of the quickest commit (about 5.5 MB) | 494, and 516 on a second machine | 47 and 44 ms |
| Within 12 ms (8.3 MB) | 495 on the first | 57 ms |
| At least 14 MiB, hardly paced | 524 on the second | 71 ms |

Once paced, a larger allowance gains almost nothing, so we did not build one that grows with the rate. The target
is counted from the quickest commit, where it was a fixed 16 ms, so that a long path is filled too.

## What did not help

- **Separating the sync from the next copy** (`4620b82`) showed no gain in rate that the machines' spread would
  not explain. A follower's sync had been idle for a fifth of the time, waiting for a copy. We kept it.
- **Starting write-back after each entry**, which [once helped](05-mass-return.md), now cost: 453 against 494 MB/s,
  and 539 against 565. It went in `9cb40f7`, whose parent is the other side.
- **Cheaper manifests.** Closing segments is a fifth of a replica's time in syncs. Overwriting the manifests in
  place gave 541 against 531, and not writing them at all 565. That did not pay for a weaker format.
- **`O_DIRECT`**, tried with the plain writers, halved their CPU and had the worse tail: 38 against 9 ms.
- **A log of its own for live entries** would need a second order to merge into the cursor. With at most a few
  milliseconds of backlog ahead of a live entry, we did not build it.

## What remains

At full size on `5e581e4`, 972 million events without ids were read in 10.4, 8.1 and 7.5 s, with live p99 of 78, 56
and 62 ms. The machine is then short of CPU. Shortly before, with the timers built in and off, 162 million with ids took 8.9, 6.3 and
5.9 s, with 67, 47 and 45 ms. PostgreSQL, taking turns with those, took 22.0, 12.2 and 11.4 s.

- The first return on a new virtual machine runs at 260 to 310 MB/s, with a p99 of 86 to 117 ms. Replicas on
  tmpfs, whose every page is new, did no better: 275. So we take the limit to be the first touch of memory,
  at under 1 GB/s for the machine.
- More than half of a live event's p99 is now outside the store: the beat, and the simulated hosts' wait for a core.

[The start of a return](35-the-start-of-a-return.md) goes on from here.
