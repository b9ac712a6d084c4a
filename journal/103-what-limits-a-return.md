# What limits the billing of a mass return

The biller that [bills stays](101-slices-and-adjustments.md) took 16.8 s for a mass return, against the first version's 10.0. We expected the new work to be the limit: 24 million sleeps that are judged and stored.

A timeline of the stages said otherwise. The folding stage was busy nine tenths of every second until the last event, and never waited for memory. Billing kept up beside it, and the last window closed about a second after the last fold. The collector ran about 25 times, and the heap stayed under its limit.

## Method

The machine was overloaded throughout (load 38 to 250 on 32 cores), so every wall time here is rough. We landed the 972 million events once, with a tenth of the live load and no TLS. Each biller then read that cell into a new SQLite file in memory, on 12 cores that it shared. The time is from its start to the sixth window's close. All runs gave the same bills, by a hash of their rows.

| Biller | Runs | Seconds: median (best, worst) | CPU-s | Peak MiB |
| --- | --- | --- | --- | --- |
| Before | 10 | 12.4 (7.7, 22.3) | 81 | 1,628 |
| With the first three changes (86c5d65) | 10 | 12.9 (7.3, 16.3) | 80 | 1,638 |
| With all four | 10 | 10.8 (5.6, 15.4) | 75 | 1,633 |
| The first version | 6 | 7.6 (6.2, 11.4) | 46 | 1,138 |

They took turns, in both orders. All four changes beat "before" in nine rounds of ten. In the six rounds that had the first version, their median was 11.3 s, so **the gap is not closed**. We did not repeat the 16.8 s measurement.

A busy machine hides serial steps. To see them, we ran `BenchmarkWindow/backlog` with one task at a time, timed each by its thread's CPU clock, and dealt them to 32 imagined workers. That *path* is a model of a quiet machine, from single runs, and not a wall time.

| Change | Why | Effect |
| --- | --- | --- |
| An archive run is sorted on all cores, and cut by a sample of locators | One core dealt out every record, and the largest tenant was one task | An hour's billing path, 420 to 260 ms |
| The fold's workers find each window's seqs | One core read every time before each fold | A serial scan of 1.06 CPU-s is gone. The folds' own path is about 1.2 s |
| The quicker Snappy encoder | `snappy.Encode` is the library's slower, tighter one | An hour's billing, 5.5 to 5.0 CPU-s, for an archive of 125 MiB in place of 121 |
| 4 million events and 128 pages may wait for a fold, not half that | Each of 730 folds waited for its slowest worker | Quicker than the three alone in nine rounds of ten |

The first three show no gain in wall time on 12 busy cores. They were kept for the path, and [timed again later](209-a-biller-that-keeps-up.md#each-change-taken-out).

## What remains

The profile is of 81 CPU-s in a live return, before the changes. No part is large, and with few cores their sum is the limit.

| Part | CPU-s |
| --- | --- |
| Folding | 27: extending steps 8.4, filing them 5.8, finding a shape's sandbox 4.3, digests 3 |
| Billing | 29: the rules 11.5, decoding arrivals 7.9, settling and encoding 6.5 |
| Decoding pages | 8.6 |
| Packing the archive | 4.8 |
| SQLite | 3.8 |

A path around the rules for orderly sleeps could save at most their 11.5 s. Filing and decoding arrivals cost more, and their records are no stored format, so a form with fixed widths is the next thing to try. It would take more memory in a stall.
