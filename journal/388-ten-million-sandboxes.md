# Ten million sandboxes on one biller

`go test ./internal/biller -run XXX -bench Fleet/CASE -benchtime 1x -sandboxes N` feeds a biller from memory. Each figure is one run on 8 cores of a Xeon, at low priority, with a load of about 60 on its 32 cores. So trust the CPU and memory, and take the times for upper limits. No cell or network is included.

| Case | Goal | Close | Live heap | Peak |
| --- | --- | --- | --- | --- |
| `short`, 10 million, 2 million events a second | 2.5 s, 8 GiB | 14.0 s | 4,400 MiB | 8,285 MiB |
| `short`, 3 million, 600,000 a second | 1.5 s | 2.0 s | 1,354 MiB | 3,139 MiB |
| `killed`, 1 million, 40,000 a second | 5 s | 2.3 s | 403 MiB | 912 MiB |
| `killed`, 10 million, 400,000 a second | 20 s | 35.8 s, and 16.3 s in a second run | 3,430 MiB | 7,098 MiB |
| `hour-distant`, 10 million, PostgreSQL 7 ms away on the same cores | 2.5 s | 43.4 s | 5,338 MiB | 7,611 MiB |

The peak is all that the runtime has mapped, with about 250 MiB for the benchmark's pages. `killed` ends the biller 0.25 s before a two-minute window's end, and starts another in the same process.

## What each change gained

| Change | Gain |
| --- | --- |
| Sandboxes packed in pooled chunks | 137 bytes each, with a name of 32. It was about 400. |
| Tracks packed between batches | 145 bytes each with the index. It was about 300. |
| A checkpoint 25 s before the end | A restart reads 25 s again, and not up to four minutes. |
| Loading on all cores, while the next pages are fetched | Ten million load in 3.9 s, and 14 CPU-s. The earlier load was not timed. |
| A cache of numbered sets | From 16% of folding to 10%, on two different machines. |

A fixed struct for a packed sandbox came to 192 bytes before its name, so it was not built. Checkpoints of changes only were not built either: every sandbox changes within seconds. With hourly windows, a kill just before that last checkpoint is written still reads up to five minutes again.

Folding a backlog costs the same as before: 3.9 against 4.0 CPU-s in `BenchmarkWindow/backlog-90s`. A tracker's events still cost 1.8 times as much: 6.9 CPU-s, against 6.2 before. A change gets a shape of its own, and that was not improved.

## Why ten million miss

The profile of `short` covers one window of 60 million events, in 161 CPU-s.

| Stage | CPU-s | Of which |
| --- | --- | --- |
| Folding | 77 | meters 23, SHA-256 of names 13, finding tracks 12, sets 7 |
| Billing shards | 36 | lines 10, reading arrivals 7 |
| Making the pages | 17 | |

The close was 7.0 s for the slice of 27.5 s, then 5.2 s for the last slice and the rows, then 3.7 s to commit 779,000 rows with their lines to SQLite. These run one after another, and the first begins only 2.5 s before the end.

In `hour-distant`, the last four slices took 12.9, 8.7, 11.7 and 11.7 s, and the commit 9.6 s. The profile has 238 CPU-s in 73 s: 99 for folding and 63 for billing shards. So those slices had under two cores, and nothing was stowed. Other work on the machine is the likely cause, but no quiet run has shown that. On 8 cores of a contended EPYC, `hour-distant-plain`, which has no dimensions, closed in 5.3 and 7.2 s, and one run of three did not finish in 76 s.

By estimate, the roofline of this design on 8 free cores is about 6 s: 36 CPU-s of billing beside 3 cores of folding, less the 2.5 s, plus a commit of 1.6 s at best. So tuning alone cannot reach 2.5 s. Each slice charges every running sandbox and its line. Charging a sandbox to the window's end in advance, and taking that back when it changes, would leave the last slice only its own events. Numbered shapes would remove the hashing. Neither is built.
