# Pages fit the server's blocks, and cost less to make

**Problem.** In `big-bill` a close took 0.35 s to finish its lines and 1.2 to 2.0 s to stage them, where both together may take 0.55 s. [Decision 1742](1742-a-large-close-has-the-machine.md) guessed that the commit waits for the server's log, and so that only fewer bytes would help. That guess was wrong.

All figures are from four cores of a busy machine, which PostgreSQL 18 at its defaults shared. Its speed varied by a factor of two, so compare only figures that were taken in turn.

## The roofline

The 8,118 pages of `BenchmarkCommit/steady` were encoded beforehand, and eight sessions copied them in, with no delay. Each row is four runs, in turn with the others.

| Stored as | MB; of log | Seconds | The server's CPU, s | Its sessions mostly waited for |
| --- | --- | --- | --- | --- |
| Whole pages, as before | 107; 118 | 0.78 to 1.23 | 1.6 | A buffer's lock, and extending a table |
| The same, on four sessions | 107; 118 | 0.68 to 1.13 | 1.2 | The same |
| Compressed by the server with LZ4 | 107; 62 | 0.39 to 0.49 | 0.95 | The same |
| Whole, with no names or dimensions | 64; 69 | 0.42 to 0.57 | 0.8 | The same |
| **Cut into rows of 8,000 bytes** | 107; 111 | **0.33 to 0.47** | 0.64 | The log |
| Cut, with no names or dimensions | 64; 65 | 0.19 to 0.36 | 0.39 | The log |

A longer value goes to a TOAST table in chunks of 2 kB, each with its own insert. They all get rising numbers, so the sessions probably queue at the last block of its index. Rows that fit are inserted many at a time.

The biller's own part was 5.8 s of CPU: 2.85 to finish the lines, 0.4 to deal and hash the rows, and 2.5 to encode them. That alone is 0.7 s on eight cores, and 0.3 s when the machine was quiet.

## What changed

| Change | What it gained by itself |
| --- | --- |
| A page is cut into *fragments* that fill the server's blocks. Readers join them in SQL, so the page's own form is as it was. | The commit fell from 1.93 to 1.30 s, and the table from 119 to 111 MB. |
| A long page's first fragment is 16 bytes, and those are stored together. The commit counts them, and had begun to read nearly every block again. | Its transaction fell from 100 to 52 ms. It had been 78 before fragments. |
| The sheets' rows are sent as arrays. | About 20 ms of that transaction, in one pair of runs |
| Digits are packed as they are made, words are known by their addresses, and a run's sums have no branch on their length. Rows are fetched ahead. | Encoding fell from 1.03 to 1.08 s of CPU, to 0.63 to 0.69. |
| Sums are passed by pointer, since Go keeps no array in registers. Names are added up in place. | With the row above and a faster sort of cells, finishing fell from 1.21 to 1.24 s, to 0.71 to 0.76. |
| A tenant with much of its stripe is finished in sections, and the sessions share a sheet's pages. | Not timed alone. With the rest, `BenchmarkFleet/hot-tenant` stages in 1.0 s, from 3.4. |
| The cells' clocks are asked during the last slice, as the names were. | One round trip to the slowest cell. Not timed. |

The first three rows are single runs. The CPU figures are from three runs of `BenchmarkLines` for each build, in turn. So are these of `BenchmarkCommit`, each the median of nine commits, but SQLite had one run:

| Commit, s | Before | After |
| --- | --- | --- |
| `steady` | 0.99, 0.97, 0.85 | 0.68, 0.53, 0.45 |
| `passed` | 0.55, 0.55, 0.51 | 0.33, 0.21, 0.20 |
| `sqlite` | 1.19 | 0.98 |
| `passed-sqlite` | 0.53 | 0.54 |

In one run of `big-bill` on separate machines, staging took 0.36 to 0.56 s, and the commit 0.41 to 0.64. With the other work of this release, the closes took 1.3 to 1.7 s.

**Cost.** A reader looks up a page's later fragments. Side by side, `BenchmarkMonth`'s views and `BenchmarkMillion` were within about a tenth of what they had been, and one tenant's rows took up to a fifth longer. The table has nearly three times the rows, which a biller counts at its start. That was not timed.

## What was not done

- **LZ4** needs a server that was built with it, leaves the link's bytes alone, and fills blocks unevenly.
- **Pages with no names or dimensions** would save 43 MB, and so 0.15 s of the server's time. Every reader and view would need a second page to read the first. On a link of 1 Gbit/s it would gain 0.35 s.
- **Counting one page for each session** would do for any real failover, which loses whole transactions. But the test of that count deletes single pages, and short first fragments gain as much.
- **Staging each stripe as it is finished.** Both steps now keep the cores about 80% busy or more, so overlapping them could gain a tenth of a second at most.
- **Finishing only the tenants that the last slice touched.** The large tenants have most lines, and every slice touches them.

## What stands in the way

**With a database on another machine, the link.** The bill is still 108 MB. In that run of `big-bill` the standby's link carried about 100 MB/s, so it staged in 1.1 to 1.8 s and closed in 2.3 to 3.2. Fewer bytes are the next step there.

**Otherwise, CPU.** A close of `BenchmarkFleet` with four million sandboxes took about 2.6 s of it on the busy machine: 1.05 to finish, 0.15 to deal, 0.9 to encode, and an estimated 0.5 in the kernel and the server. No function has over 7% of the biller's part. Each line is still built, hashed, written to a run, read back and encoded after the window's end, while over half of the cores idle before it. Only writing the bill ahead, and then its changed lines, would remove that. It changes every reader and view, and was not built.
