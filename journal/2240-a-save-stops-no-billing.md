# A save stops no billing

**Problem.** `Book.Save` ran in the closing stage. In `big-bill` on separate machines it took 6.5 to 6.9 s for 1.2 GB, and no slice was billed meanwhile. Rules had grown around that to guess whether a save would end before the window did. The closes after a save were also the slower ones: one staged in 1.59 s, where those before it took 1.15 to 1.44.

**Decision.** The closing stage only takes a snapshot, and a goroutine writes it.

| Part of the book | How the snapshot has it |
| --- | --- |
| A shard | Copied by whichever comes first, the save or a change. Every change already fetched its shard, so that is where the copy is made. |
| Copies that wait | In a sixteenth of the book's memory, and beyond that in a scratch file |
| The open window's lines | Copied at once. At a window's start there are none. |
| Stopped sandboxes | Archived at once, as before. So the checkpoint is known before its pages are. |
| Sets | Borrowed, as a preview does |

The save keeps at most a sixty-fourth of `--memory` queued for the database, where it used to spool all of itself. So one rule keeps both its CPU and its writes out of a large close: the state's streams stand still while the folding does, unless the close or a slice needs their pages.

PostgreSQL leaves the pages that a session evicts to the kernel, which writes them after 30 s or at the next checkpoint. A save begins just after a close, so with windows of 30 s that is the next close. The streams now set `backend_flush_after`. **This is reasoned, and was not measured by itself:** our machine's disk is shared with other tests.

## Figures

`BenchmarkFleet/three-distant -sandboxes 3000000`, on four cores of a shared machine, which PostgreSQL used too:

| | Before | After |
| --- | --- | --- |
| Billing stopped for each of four saves, s | 1.6 to 2.1 | 0.0002 to 0.033 |
| The three closes, s | 0.82 to 1.02 | 0.76 to 0.98 |
| Peak memory, MiB | 2,859 | 2,830 |

At that size a save ends long before the window does, so the closes are alike. That is one pair of runs.

In `big-bill` on separate machines, with other changes, three saves of 0.7 to 1.0 GB stopped the billing for 0.19, 0.05 and 0.06 s. With PostgreSQL on the biller's machine, the two closes after a save staged in 0.49 and 0.43 s, and the four others in 0.36 to 0.56. A successor whose database was across a link of about 100 MB/s closed in 3.2 s after its first save, and in 2.3 to 2.9 s otherwise. The peak was 8,691 MiB, which is still over 8 GiB. A restarted standby gave the warning, while it caught up.

## What was rejected

| Option | Why |
| --- | --- |
| Having the slice encode the shards that it comes to | It needs no scratch file, but a last slice would then pay for most of a save. |
| An undo log for renews | A slice of 5 s renews every sandbox, so it is a third of the book. |
| Zstandard for the pages | On one page of 5.3 MB it gave 1.80 MB in 29 ms, against 2.17 in 8.6. That is 17% less to write, for about 5 more CPU-seconds in a full save. A transcript's page was 26% shorter, for twice the time. |
| Deleting `hush.go` and `guardsClose` | The estimates of a save's length went. But previews, merges and subtotals must still keep away from a close, and so must a snapshot in mid-window, which takes back the prepaid time of every line. A long window still needs a save where its transcript begins. |

## What failed

The first seeded test made a directory for each scratch file, and killed the biller every twenty pages. It had not ended after ten minutes.

## What stands in the way

**A snapshot in mid-window** still stops the billing for 0.3 to 0.7 s, in `big-hour` and `big-fleet`. It takes back the prepaid time, copies the lines and archives.

**A frozen leader** costs 2.8 s from the watermark, in one run of `BenchmarkFleet/frozen-distant -sandboxes 3000000`, where it freezes in its commit. 2.1 s of that pass between the standby's last slice and its takeover. `big-bill` closed 3.3 s after its window's end with the leader killed.

**A restart with no standby** has not been run at full size. `BenchmarkFleet/killed-distant -sandboxes 4000000` ran twice on four cores, with other changes between:

| Step, s | On a busy machine | Later, on a quieter one |
| --- | --- | --- |
| Loading the state | 2.6 | 1.4 |
| Folding the window again | 4.5 | 2.2 |
| Its first slice, in which the rules judge every sandbox that was loaded | 6.4 | 4.3 |
| The other slices, and the commit | 5.8 | 2.0 |
| The close | 20.3 | 10.5 |

So ten million on eight such cores would take 13 to 25 s, against a goal of 15, and a slow link adds 10 s for the state. A save that held the packed sandboxes and the rates as they are in memory would remove most of the third step. That is a new format, and was not built.
