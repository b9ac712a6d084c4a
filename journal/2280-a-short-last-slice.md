# 2280: A short last slice

**Problem.** A window's last slice took 0.5 to 1.1 s in `big-bill` and 1.6 s in `big-hour`. With lives of seconds, many dimensions and one large tenant it took 2.3 to 3.2 s, at a tenth of the rate. The goal from the watermark until the lines can be finished was 0.3 s.

Figures are from 4 cores of a shared machine unless they say otherwise. Its load made equal runs differ by up to 2.5 times, so compare only neighbours.

## Where the time went

The log's time for a last slice includes finishing the lines, and leaves out the seal. Timers around each step, in `BenchmarkFleet` with five million sandboxes, gave 0.09 s to seal one second of events, 0.23 s to bill them, and 0.62 s to finish. So the slice was the smaller part, which I had not expected.

The hard traffic had no file. `workloads/hot-tenant.yaml` is a guess at it, with about 850,000 lines a window, nearly each with its own dimensions. It closed in 4.1 s on a quiet machine, and 8.5 to 10.5 on a busy one.

## What each change gained

| Change | What it replaced | Gain by itself |
| --- | --- | --- |
| Each slice sorts the dimensions that it has added, on all cores, and merges them into the order. A close sorts cells by those ranks. | One core sorted two million kinds by their text at the close, and each stripe then counted over all of them. | `hot-tenant`'s last slice, with the finishing: 5.0 and 6.3 s became 0.81 and 0.84, in one run each on a busy machine. A profile had 6 CPU-s a window in those sorts. Sorting ahead takes 1 CPU-s a window, of which 0.04 is in the last slice. |
| A slice indexes its own records, and passes a shard's directory through a sieve of their tags. | Each slice built an index of every sandbox, at 32 ns each. The sieve takes 3. | Half a second of five million sandboxes: 481 CPU-ms became 366, in one pair. With 2.4 million on 24,000 hosts, 115 to 118 became 97 to 110 in three pairs, and the wall time did not change. |
| A slice's seqs are joined once, and each cell's on its own core. | One core joined every host's, twice in a last slice. | In the same three rounds, with two cells, billing went from 44 to 55 ms to 29 to 33, and sealing from 14 or 15 to 10 or 11. |
| A cut may leave 0.2 s of a grain, and not 0.5. | A last slice of 0.6 to 1 s | On machines it now has 0.38 s of events. Not timed alone. It costs one more slice in a busy window. |
| Sets are swept on all cores, and only after a window's first slice or before its last leg. | A sweep on one core after any slice, the last included | It took 0.12 to 0.21 s in `hot-tenant`. None was seen in a last slice, so this only removes a chance. A window's unused sets now wait for the next window. |
| [Idle rates are dropped as they gather.](bugs/bug-5680-idle-rates-end-prepayment.md) | Slices that came to visit every sandbox, late in a long window | 0.70 CPU-s a slice became 0.28. |

The second and third rows are medians of `BenchmarkLastSlice`.

## With the other changes of this release

| Run | Result |
| --- | --- |
| `BenchmarkFleet/hot-tenant`, one run each, back to back | The slowest close went from 4.1 s to 1.0. The last slice was billed in 0.03 s, and finished in 0.12. |
| `hot-tenant.yaml` at a quarter of its size, with PostgreSQL 7 ms away | Closes of 0.63 and 0.68 s from the true end, and every promise kept |
| `BenchmarkFleet`, 4 million sandboxes on 40,000 hosts | 0.17 to 0.22 s from the watermark until finishing begins |
| `big-bill` on machines | The last slice began 0.1 to 0.2 s after the watermark was read, and took 0.4 s with the finishing, where it took 0.7 to 1.3. |
| `big-hour` on machines | 0.75 s with the finishing, where it took 1.6 |

## What was not done

- **Joining plain renewals after the close.** They change only a count in the bill. But to know that one is plain takes the same cache miss as to join it, and they are a third of a step that now takes 0.1 s.
- **Still shorter slices.** Hosts send about every 0.25 s, and all at once at a window's end. So the watermark would pass several such slices together.
- **Not waiting for the copy to the transcript** before a slice is handed on. That wait was under 1 ms in every run of the benchmark.
- **Finding each new kind's place by binary search.** By my count that is about 20 dependent cache misses for each. Sorting a slice's texts and then merging reads the old ones in order.

## What stands in the way

- **Finishing follows the number of lines.** It is most of what the log calls the last slice. In `big-fleet` during a return it took 6 CPU-s a window, and that slice 1.2 to 2.2 s.
- **Folding `hot-tenant` costs 5 to 8 µs an event.** A worker keeps only 4,096 forms, so nearly every renew decodes its dimensions and looks them up under the one lock of `sets.Table`. That was a quarter of all CPU. Its track already has those numbers.
- **`hot-tenant` with hourly windows was not run.** Its lines would spill, and a close would merge them from scratch files.
