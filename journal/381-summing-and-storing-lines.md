# Summing and storing lines

Ten million sandboxes of a million tenants, with two dimensions of eight values, give 3.55 million lines in each window. One tenant may also have a million lines by itself, and those must fit in `--memory`.

## Summing

Lines are summed in hash tables of 48-byte cells, in 64 stripes by tenant. A table that outgrows its memory becomes a sorted run in a scratch file, and the close merges them. Time with no dimensions and no further sizes never enters a table. The line `{}` is what the other lines leave of their row, so lines add up by construction. Meters moved into the same tables, which also spread their summing over the cores.

A slice's meters used to be one piece of memory. With a million lines of usage events, a biller with `--memory 256MiB` peaked at 334 MiB. Cutting that piece into segments gave 236 MiB.

## Storing

| Option | Why, or why not |
| --- | --- |
| A database row for each line | Sheets exist because a million rows take too long. Not built. |
| Lines inside the sheets | A query of `bills` would read them all, and one tenant's lines could not be paged. Not built. |
| Compressed binary pieces | Smallest, but no SQL view could show them. Not built. |
| JSON pieces of up to 1,000 lines, with a list of words and a common factor | Chosen: 67 bytes a line. Part n of a row is one read by key. |

## Speed

`BenchmarkLines` in `billdb` takes those 3.55 million lines into a local PostgreSQL with no syncs. Each column is one run, on four cores of a machine that was heavily loaded, and less so in the second run. So the gains are upper bounds.

| Stage | At commit 34f87183 | Now | The change |
| --- | --- | --- | --- |
| Charging, with the generator | 12.2 s of CPU | 6.7 s | Fetch 64 cells from memory together |
| Finishing | 5.7 s of CPU | 3.6 s | Counting sorts of indices, not a comparison sort of cells |
| Committing | 5.3 s, with 6.1 s of CPU | 3.9 s, with 4.9 s | Four sessions write the pieces before the window's transaction |

Pieces that are written ahead can be lost in a failover, or left behind by a biller that is killed. So each try has a batch number, which only the window's transaction makes visible. That transaction counts the pieces, and deletes abandoned batches.

These figures miss a close within 2.5 s. Each line is encoded twice, in binary at the close and then as JSON, which is the next cost to remove.

`workloads/real-hour.yaml` with two dimensions, one size and a fifth of its events as usage kept every promise over 220 million events. It closed in 2.2 s, in one run at low priority on the same loaded machine, and the biller peaked at 2,320 MiB.
