# Decoding while folding, and a biller that falls behind

**Problem.** After [495](495-prepaying-and-cutting.md), `big-bill` still failed on separate machines. A stall of 40 s left the biller behind, and it never caught up: 87 s behind after 150 s, with 35% of its CPU in the collector. `BenchmarkFleet` had hidden all of the causes. It decoded nothing, its batches all had one size, and it never stalled.

| Cause, from heap profiles of those runs | Change |
| --- | --- |
| A reader that is behind gets large pages. Decoded, they took 1.1 GB, nearly all pointers, and made 20 GB of garbage in 150 s. | `reader.StreamOptions.Deferred` leaves small batches encoded. A worker decodes each into its own scratch space as it folds. The next run had no decoded page in its profile, and caught up. |
| Up to 3 GB of billed slices stayed in memory. | [Bug 1021](bugs/bug-1021-billed-slices-stayed-in-memory.md). |
| The heap limit was 6.5 of 8 GiB. Above it the collector ran up to six times a second, so the biller fell further behind. | The limit is 7.2 GiB, and gives way to keep an eighth above the live heap. |
| A part took 18.6 s after a reboot, while the writer sent 18 MB a second. It probably waited for archived steps that were queued behind a checkpoint. | Pages that a slice waits for are written first. |
| The standby took over from a leader that was only slow, which then had to start again. | The standby waits 3 s longer for each million sandboxes. |

Three smaller changes were not timed apart: meters' tables end at 8 MiB, a spill weeds the tracks only if they have grown, and a biller that is catching up makes no short slices or provisional rows.

Deferring a backlog's large batches too was not built. Their events share shapes, so they take little memory, and one host's batches would then be decoded on one core.

## Figures

`BenchmarkFleet` now serves the simulator's traffic as real blocks. These are the median and range of three runs at `7cfc1b44`, on 8 cores of an AMD EPYC beside other cases on other cores, with 8 GiB for ten million sandboxes. They leave out the network and the watermark's delay, which adds at least 0.6 s.

| Case | Goal | Close | Most live heap |
| --- | --- | --- | --- |
| `shortest`, 3 million | 1.5 s | 0.72 s (0.56 to 1.6) | 1.6 GiB |
| `short`, 10 million | 2.5 s | 2.4 s (2.2 to 2.7) | 4.9 GiB |
| `hour-distant` | 2.5 s | 2.7 s (2.5 to 3.0) | 5.9 GiB |
| `held`, by tenant | 5 s | 6.2 s (6.1 to 6.7) | 6.4 GiB |
| `killed`, 400,000 events a second | 20 s | 10.0 s (9.7 to 11.0) | 3.7 GiB |
| `short-killed`, 2 million a second | 20 s | 28.1 s (26.9 to 28.7) | 6.6 GiB |
| `behind`: a minute's events, 40 s of them held | | 33.1 s (32.5 to 34.4) to catch up | 6.5 GiB |

The 1.6 s was a checkpoint that began while the last slice was being sealed, which no longer happens. The runtime had mapped up to 8.9 GiB, including what it had given back; resident memory was not measured.

## What is left

- **Headroom.** Two million events a second take 5.4 of 8 cores, so the biller catches up at only 1.8 times real time. The profile is flat: decoding 23%, the rest of folding 35%, billing 20%. Shapes that hosts number ([424](424-numbered-shapes.md)), or a sharded biller, would be next.
- **Separate machines are slower.** With 16 GiB, before the fix of bug 1021, steady closes took 3.4 to 5.2 s, of which the last slice took 1 s and the commit 2 s.
- **A checkpoint reaches a distant PostgreSQL at 18 MB a second**, so one of ten million sandboxes takes about a minute. Several sessions should write it.
- **The overshoot of [452](452-memory-outside-the-heap.md).** The tables of lines now count against the share of the sandboxes and slices. That hour was not run again.
