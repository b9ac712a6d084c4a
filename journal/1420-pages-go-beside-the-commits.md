# The state and the transcript go beside the commits

**Problem.** With millions of sandboxes on a distant PostgreSQL, every close waited for a whole checkpoint ([bug 3026](bugs/bug-3026-a-close-waited-for-a-whole-checkpoint.md)). A close needs either the transcript or the saved state, and the transcript was never whole, for two reasons:

- One session wrote 2 MiB in 65 ms, or 32 MB/s, and ten million sandboxes give 78 MB/s of blocks.
- The closing stage handed the transcript on, between slices. The recorder holds about 3 s, and making a checkpoint takes 5.

**Decision.**

- Pages go on eight streams, which leave the head alone. The transcript goes first, and two streams are kept free for it.
- A goroutine of its own pours the transcript, even while that does not yet reach back to the last checkpoint. The next checkpoint then makes it whole.
- A transaction that writes to PostgreSQL is pipelined. Its statements are sent together when an answer is needed.

The head had guarded the pages against a failover and against a second biller. Now each stream has a row with its owner and its count of pages. One count for all streams would not do: a page that is stored and not yet acknowledged would hide one that is lost.

**Rejected.**

- Streams that do not wait for a sync. A restart of the server would lose pages, and cost the biller a load of its state. With transactions of megabytes the sync is a small part.
- Counting the pages in `row_counts`. That row stays locked until the sync, so the streams would sync one after another.

**Figures.** `BenchmarkFleet/three-distant -sandboxes 7000000`, one run each, on four cores of a shared machine, which PostgreSQL used too:

| Build | The three closes, s |
| --- | --- |
| Before | 36.8, 39.0, 31.2 |
| After | 2.8, 15.3, 28.1 |

No close of the second run waited for a checkpoint, and 650 MB of state were stored 2.1 s after they were made. But other programs took its cores from the second window on, and the billing itself fell behind. At four million sandboxes the old writer just kept up, and closed in 1.9 to 2.1 s.
