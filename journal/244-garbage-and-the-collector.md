# Garbage and the collector

**Problem.** Appends were [10 to 25% slower than the release](219-the-agent-against-the-release.md), and with a day of ids one HTTP client got 80,000 events a second. We had blamed the four extra writes of a commit.
In a profile of a real agent, all writes to files were 3% of its CPU, the segment's included. Marking, sweeping and allocating were 27%, and with a day of ids over half.

| Cause | Change | Effect |
| --- | --- | --- |
| A `sync.Pool` keeps an item for each processor. Commits move between processors, and collections came many times a second, so zstd's state and the columns were built again and again. | One pool for all processors (`25d1ea7`) | With the next row, 1,350 MB of garbage in a run became 700, and marking went from 14% of the CPU to 6% |
| The decoder copied every name of every event, and each long body had a new buffer | A string that the last event had in the same place is used again | |
| The limit was an eighth and 6 MiB above what was live. The runtime takes about 6 MiB itself, so with a day of ids there was almost no room, and marking took 30 to 37%. | Up to 39 MiB, the limit leaves 8 MiB (`9d7f941`) | Marking took 23% |
| The table of running sandboxes had two objects and three strings for each | One slice, and one string for each (`124f484`) | With a day of ids, four clients 382,000 to 446,000 a second and single requests 17,000 to 24,000, in one noisy pair |
| Sorting a file's ids took 16 bytes for each | 4 bytes (`feb0722`) | 2.3 MiB less at each file |
| A finished commit's callers waited for the lock once more, behind the shipper | The result is read as it is finished (`50c86e9`) | Not measured alone |

The raised limit does not raise the peak under the largest requests, as [a flat 40 MiB did](219-the-agent-against-the-release.md): the test read 44 to 59 MiB after it, and 45 to 59 before.

We found the table by accident. Filling a journal with 13 million ids of 200 sandboxes ran at 590,000 a second, twice the benchmark's rate, whose sandboxes never stop.

## What failed

Writing ids out at 150,000, with an index three quarters full, saves 2.7 MiB. With a day of ids, marking still took 37%, since the limit fell with the live heap. It never reached the main branch.

The writes stay. A witness that is written after the reply would not know of a confirmed event, and a log of ids that trails would forget ids along with a damaged record.

## What is left

[Batches are level with the release](341-the-figures-of-three-releases.md#one-agent-and-one-reader), and single requests a little slower. A day of ids costs a fifth to a half. Its filters have under 8 bits for each id, so lookups read pages in vain, under the lock.
Larger filters do not fit in 64 MiB. Reading the pages before the lock is taken is the next thing to try.
