# A biller that keeps up

[Stays](103-what-limits-a-return.md) had made the biller the limit of a mass return: 14.0 s against the release's 9.9. The traffic sleeps once in 38 events, so an hour has 4.3 million steps, and each was filed, sorted, decoded, judged and encoded on its own.

## Method

We recorded the pages of four returns as the biller received them, and replayed each from memory through the whole biller, decoding included, into SQLite on tmpfs. The replay was a throwaway test and is not in the repository; `BenchmarkWindow` is the nearest that is.
It ran on 6 cores of a busy machine, where one binary's CPU time varied twofold within an hour. So only runs that took turns can be compared. Where we hashed the rows, they were the same before and after.

| CPU-s: median (worst) of three in turn | Before, `0b2807c` | After, `d4861ce` |
| --- | --- | --- |
| Three hours of `mass-return`: 486 million events | 19.5 (20.8) | 11.7 (11.7) |
| The same with lives of 90 s | 31.4 (33.1) | 18.4 (18.4) |
| `short-lives` | 41.8 (44.5) | 19.8 (19.9) |
| Two hours of `real-hour` | 44.7 (45.7) | 25.1 (27.1) |

## What we changed

| Change | Commit | Why |
| --- | --- | --- |
| A history from one journal, in order, is judged in one pass | `364f93b` | It is inside `Judge.Bill` and gives the same verdict, so closes, adjustments and explanations still share one function. A test compares the two paths field by field. |
| A sandbox's steps in one slice are one record | `364f93b` | One key, one sort and one look-up for all of them |
| Tracks have no pointers, and a worker folds a large batch on its own copy | `364f93b` | Growing and shrinking each producer's tracks was the largest cost in `real-hour` |
| Memory is fetched in short loops ahead of its use | `364f93b` | On a loaded machine the digest took 12 ns an event, waiting for times that another core had decoded. It fell to about 4, the fetch included. |
| Renews fold into 32 bytes for each shape | `b2665e1` | 2.1 to 2.9 ns an event in a loop alone, against 6.2 to 7.3 on whole tracks |
| Far ahead of the watermark, a slice ends after eight mean lives; no provisional rows while a backlog lands | `8a3e693` | An hour of short lives was billed only after all of it had been read, and a biller that keeps up did not know that it was in a return |

We also designed a path that charges a plain sandbox without the rules, and one that leaves its middle stays out of them. Neither was built. Each restates how a sandbox is settled, and the rules are now 2% of the time.

## Wrong guesses

- **That the work was the cost.** The one pass and the joined records together gained nothing at first: 68.8 CPU-s against 66.0 with lives of 90 s. The time was in cache misses.
- That draft gave each track a pointer and a buffer of its own. The collector then took a quarter of `real-hour`, which went from 109 to 125 CPU-s. It was not committed.
- The one pass trusted a step's widest gap, which a step made by an upgrade does not have. The test of equal verdicts had no such step; the frozen database found it.

## Each change taken out

Lives of 90 s, three runs each, in turn. The first row's two good runs came one after the other, when the machine was quietest, so small differences mean nothing.

| Without | Seconds | CPU-s |
| --- | --- | --- |
| Nothing | 2.9, 2.9, and 10.8 beside a build | 15.9, 16.4, 17.6 |
| The one pass | 3.4, 3.8, 4.5 | 19.7, 20.1, 22.2 |
| Fetching ahead | 2.9, 3.7, 4.4 | 16.6, 19.2, 20.0 |
| Slices by mean life | 3.2, 3.9, 4.3 | 17.5, 18.8, 19.4 |
| An archive run on all cores | 3.6, 4.1, 4.4 | 17.1, 17.7, 17.9 |
| Seqs found by the workers (a serial scan of the times put back) | 3.6, 3.7, 4.0 | 18.0, 18.2, 18.5 |
| The quicker Snappy encoder | 3.4, 3.5, 4.0 | 17.9, 17.9, 18.6 |

The last three had [shown no gain](103-what-limits-a-return.md) before. The best run without each was at least a fifth slower than the best with all, so they stay. The order favours that result, and the encoder's gain is the least sure.
Fetching ahead gains little when the machine is quiet. Slices by mean life have not been timed on an idle machine.

## Beside the release

`4b87019` and `d4861ce` took turns on an idle machine with 32 cores. All twelve runs passed the checker. In the first round the machine waited 178 core-seconds for its host during the release's runs, and 25 during ours.

| Seeds 90731, 90732, 90733 | Release | Now |
| --- | --- | --- |
| `mass-return`: billed, s | 13.8, 9.9, 9.9 | 10.7, 9.9, 10.5 |
| Read, s | 13.5, 9.0, 8.9 | 10.6, 9.7, 10.3 |
| The first hour, s | 5.1, 3.1, 3.1 | 2.4, 2.5, 2.6 |
| `mass-return-ids`: billed, s | 9.7, 7.4, 7.2 | 10.3, 7.4, 7.6 |
| Read, s | 9.3, 7.1, 6.8 | 10.3, 7.3, 7.5 |
| The first window, s | 3.5, 2.0, 2.0 | 3.8, 1.9, 1.9 |

The bill now follows the checker's reading by at most 0.2 s, where the release's followed by up to 1.0. But landing and reading are about a second slower than in the release, and we do not know why.
With timers added to `613bf0d`, the biller took 50 to 56 CPU-s for the whole return, TLS included, and all but never waited for memory.

## Twelve cells

We dealt the three hours' hosts to twelve cells, on six cores, in one run each. The biller used 5.7 of them. With the whole backlog in one of the twelve it used 4.2, since each cell had one decoder. Each now has two, which we have not measured.
