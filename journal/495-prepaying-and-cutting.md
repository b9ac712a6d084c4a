# Prepaying sandboxes and cutting slices

**Problem.** [388](388-ten-million-sandboxes.md) and [450](450-the-big-cell-on-separate-machines.md) missed every goal for a large close. Part of that was not the biller's. On a quiet machine the 14 s and 43 s of 388 are 5.7 s and 5.9 s. In the run of 450, the watermark stood for the first 28 s, and was 2.4 to 3.2 s behind afterwards. The biller's own share there was about 2 s.

**The roofline.** Ten million sandboxes with two dimensions give 779,000 rows, and about 300 MB of rows and lines. Nearly every row changes in the last seconds, so none can be written ahead. Finishing and encoding them takes about 5.5 CPU-s, or 0.7 s on 8 cores, and one SQLite connection needs about 1 s to store them. So the floor is about 1.3 s. Everything else that the old close did could have been done earlier:

- Each slice charged every running sandbox and its line, and copied every sandbox. Even a slice of one second cost about 10 CPU-s.
- A window of 10 s was one slice, and one of 30 s had 27.5 s in its first.

## Results

These figures are from a benchmark that decoded nothing and never fell behind. [496](496-decoding-while-folding.md) replaced it, and has the present ones.

`go test ./internal/biller -run XXX -bench 'Fleet/^CASE$' -benchtime 1x -sandboxes N` ran on 8 cores of an AMD EPYC, beside two or three other cases on other cores. PostgreSQL had its default settings and cores of its own. The figures are the median and range of three runs, and leave out the cells and their watermarks' delay.

| Case | Goal | Before | After |
| --- | --- | --- | --- |
| `shortest`: 3 million, windows of 10 s | 1.5 s | 1.9 s (1.5 to 2.2) | 0.59 s (0.55 to 0.60) |
| `short`: 10 million, windows of 30 s | 2.5 s | 5.7 s (5.3 to 7.7) | 1.9 s (1.6 to 2.5) |
| `hour-distant`: 10 million, PostgreSQL 7 ms away | 2.5 s | 5.9 s (5.9 to 7.7) | 2.0 s (1.9 to 2.6) |
| `held`: as `short`, by tenant, with a host away throughout | 5 s | | 4.8 s (4.8 to 6.0) |
| `short-killed`: as `short`, killed 0.25 s before the end | 20 s | | 28.9 s (27.4 to 32.0) |

The live heap at ten million rose from 4.2 to 4.5 GiB, and is 6.0 GiB after a restart, which begins a new step for each sandbox. The CPU of a whole run rose by 6%.

## What each change gains

Each row is `short` with only that change taken out, against 1.9 s with all of them.

| Without | Close |
| --- | --- |
| Prepaying, and so also without the next row | 7.2 s (6.6 to 11.1) |
| Renewing packed sandboxes in place | 2.1 s (2.1 to 4.2); long slices take half as long again |
| Cutting slices by load | 3.6 s (3.3 to 5.9) |
| Pausing the folding for a close | 1.8 s (1.8 to 2.9) |

- Cuts without prepaying are worse than neither, since each cut then charges every sandbox.
- The pause gained nothing and made open usage older, so it is gone. Commit `f30c260e` has it.
- LZ4 in PostgreSQL took `hour-distant` from 2.9 to 2.0 s. In a separate run it cut a window's log from 404 to 171 MB, and its tables from 374 to 171 MB.
- Encoding rows while the database takes earlier ones, quoting each set of dimensions once, and emptying SQLite's log after the close together took the commit from 1.45 to 1.06 s. They were not timed apart.
- Asking for a window's names during its last slice was not timed. With 400 hosts the request takes 5 to 40 ms.

## Options

| Option | Verdict |
| --- | --- |
| Prepay each sandbox again in every window | Not built. Sums by tenant and line make a window's first slice cost a look-up for each line instead. |
| Keep those sums in the ledger's cells | Not built. The ledger spills and is emptied at each close. |
| Keep prepaid time in checkpoints | Not built. Taking it back before a save leaves the format as it was. |
| A fixed grid of one-second slices | Not built. It would end each run of a backlog's renews every second, and visit ten million sandboxes each second. A cut beyond every folded time needs no grid, and is made only near the watermark. |

A sandbox with a size beyond 32 bits, or beyond its tenant's 1,024th line, is charged in each slice as before. So is every sandbox while any waits in a scratch file.

## What is left

- **A close by tenant** bills the whole window at its end, since the cell says who is final only there. With ten million sandboxes and a real watermark, that is over 5 s. It needs a frontier within windows, and totals for several open windows.
- **A restart at two million events a second** reads a window again, and judges every sandbox by the rules in its first slice, which takes 9 s.
