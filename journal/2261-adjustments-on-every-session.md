# Every session stages adjustments

**Problem.** At the cutoff, each close during `fleet-return` has a million adjustments, and staging them took 0.9 to 2.2 s on separate machines. One goroutine merged [the tapes](2121-adjustments-wait-on-tapes.md) by window and name, and decoded every record, while eight sessions waited for it.

**Decision.** No reader needs the order of names. So a tape is only grouped by window, and a session holds the lock just to take the records for one window. It decodes them, puts them in the order of their tenants' sheets, and encodes them by itself.

| `BenchmarkCommit/passed`: 1.2 million adjustments, on four busy cores that PostgreSQL shared | Commit, s | The biller's CPU, s |
| --- | --- | --- |
| Before | 0.99 | 1.17 |
| With [fragments](2260-pages-fit-the-servers-blocks.md) | 0.76 | 1.17 |
| With this, and that decision's faster encoding | 0.42 | 0.62 |

These are single runs. Under the lock an adjustment now takes about 50 ns.

## Reading them

Each page of the stream scanned all the adjustments of its windows ([bug 5110](bugs/bug-5110-adjustments-took-a-delivery-gigabytes.md)). Format 8 now records which tenants' sheets each 256 of them span. A page lists the keys of those that span its own sheets, and reads them 256 at a time until it is full. `BenchmarkAdjusted` reads 600,000, in one run each:

| Build | SQLite, s | PostgreSQL 7 ms away, s |
| --- | --- | --- |
| Before | 41 | 20 |
| Only the adjustments near a page's rows | 15 | 9.5 |

Decoding a page's adjustments on all workers, each with one parser, then took those from 11.6 and 7.1 s to 5.1 and 5.8, side by side.

Storing them by tenant would make a page read only its own. But each record would need its window, and the views and the listing go by window. One sheet of adjustments for each sheet of tenants would have made millions of tiny pages for a large fleet.

## A return that the windows wait for

2,160 windows closed 25 to a commit, in 0.55 to 0.7 s each. I expected to find a save in each commit. But staging took 0.13 s, and the rest was the wait for a transcript of 11 million events, which a backlog now gives up. Each commit then does need a save, so the rows that share one now grow with `--memory`: a million at 8 GiB, in place of 100,000. They take about a twentieth of the memory. That was not timed by itself: with both changes, 257 windows shared a commit, and the return was billed in 51 s, from 89. `BenchmarkCommit/awaited`, with 25 such windows, fell from 90 to 66 ms.
