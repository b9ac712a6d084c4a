# 2300: Waiting for memory

**Problem.** At ten million sandboxes the biller needed 8.8 to 10.4 GiB from 2,000 hosts, and 16 GiB and 2.8 µs an event from 100,000. The goal was 8 GiB for both, and then 5. [Decision 1930](1930-a-biller-for-100000-hosts.md) had left folding as half of the CPU.

## The limit

Reads of 2 GiB at random took this long on the machine below, a busy virtual one with an AMD EPYC:

| Pages | One after another | Many at once |
| --- | --- | --- |
| 4 KiB | 550 to 590 ns | 40 to 50 ns |
| 2 MiB | 345 ns | 22 ns |

An event of a small host needs about nine lines that no cache has: four of its own, and a fifth of its batch's 25. That is 0.2 µs at best. But a batch of five waited about eight times in series.

## Where the time goes

These are nanoseconds an event, in profiles of `BenchmarkFleet/short -sandboxes 4000000` on 4 cores. "After" has all of this round's changes to the biller, but the rows for folding, finding, tails and the collector are this decision's.

| | 5,000 a host: before | After | 100 a host: before | After |
| --- | --- | --- | --- | --- |
| Folding | 459 | 364 | 1,128 | 585 |
| Of that, abridging | 89 | 45 | 227 | 50 |
| Of that, stalled in prefetches | | 58 | | 207 |
| Finding each batch's producer | 3 | 1 | 113 | 18 |
| Tails and the transcript's copy | 5 | 8 | 108 | 31 |
| Sealing slices | 70 | 75 | 83 | 52 |
| The collector's marking | 11 | 7 | 87 | 45 |
| Billing shards | 85 | 83 | 93 | 76 |
| Provisional rows, made once | 137 | 99 | 148 | 115 |
| All, with SQLite and the cells | 1,117 | 967 | 2,277 | 1,398 |

Old and new ran alternately. With 100 a host, the other two pairs took 59 and 37 CPU-s, and 89 and 71 while the machine was busier, and other tests shared the cores. With 5,000, one other pair took 52 and 46.

On separate machines, two minutes of `big-bill` took 438 CPU-s before and 299 after, of which folding took 177 and 121. Those were different machines, and one run each.

## Where the bytes are

| For each | Bytes | What |
| --- | --- | --- |
| Sandbox | 135 + 20 + 10 | Its track, the slot for that, and steps that wait for a slice |
| | 130 to 140 | Its shard's record and entries. It was 210 after six minutes, and rising: [bug 5700](bugs/bug-5700-aged-sandboxes-outgrew-the-memory.md). |
| | 65 + 43 | Its subjects in its host's table, and in the memo |
| | Up to 80 | Its renewal, from a long slice's sealing until that is billed |
| Host | About 6,000 | The words of its table (3,000), its open trail (1,400), and its lane and lists. Its own forms and layouts were 1,500 more. |
| Line | About 90 + 45 | Its sums and its rate, and about 50 more while it closes |

So `big-bill` holds 5.7 to 6.8 GiB on separate machines, and `big-fleet` 6.4 to 8.0.

## What each change gained

Runs were single, and equal ones differed by a third, so these are from the profiles' own rows.

| Change | Gain by itself |
| --- | --- |
| Sixteen hosts' batches go through each stage together, with real prefetches, and tables share their forms. | Folding 23.5 → 19.5 CPU-s, at two million sandboxes |
| Huge pages, for half of that heap | 19.5 → 17.5 |
| Abridging encodes a form once, and copies names as they are packed. | 3.65 s of 13 million events → 2.6 s of 25 million |
| Producers are found 64 at a time, and not in a map. | 113 → 18 ns |
| A tail finds its table by the host's number. | 108 → 31 ns |
| `Time.Sub` leaves out the `time` package. | 3% of folding |
| A stream keeps no table of host names, and finds an entry's tables together. | Not timed: the benchmark has no stream. Following tables is still 5% of `big-fleet`'s biller. |
| A set that is in memory is found without the lock, and a new form's definitions are prefetched. The first was undone: with a million sets in 256 MiB, it raised the peak from 238 MiB to between 272 and 291. | Folding 36 → 23 CPU-s together, in `hot-tenant` with 8 GiB. The prefetch was not timed alone. |
| Older steps are archived at once. | 103 bytes for each aged sandbox |

`BenchmarkBacklog/awaited` took 191 and 188 ns an event before, and 196 and 176 after.

## Huge pages

Twice before they had seemed to do nothing. The runtime maps its heap 4 MiB at a time, which drops any advice that was given ahead. So the biller allocates its whole `--memory` once, advises that, and frees it. Two things failed first:

- `make` cleared the object, since its start had been used, and 7 GiB became resident. `strings.Builder.Grow` does not clear.
- At its limit the runtime gives scattered pages back, and each breaks a huge page. Nine tenths were gone in 10 s. So a large heap is now collected by its percentage, a twelfth below the limit.

**Cost.** A heap that nears `--memory` comes nearer to it: the benchmark's peak rose from 3,363 to 3,640 MiB, of 3,891. That extra twelfth was at first also given to a heap that had outgrown its memory, and `big-hour` peaked at 11.0 GiB where it had taken 10.4. It is no longer, but that has not run at full size.

With 100 sandboxes a host, about half of the huge pages still go. With a limit half as high again they all stayed, and folding took 18 CPU-s against 21, for a peak that was 6% higher.

## What stands in the way

**Neither workload stays within 8 GiB, and 5 is out of reach.** A sandbox is in four places: its track, its shard, its host's table and the memo. Those are 410 bytes, or 3.8 GiB, before any line, buffer or garbage.

- The budget does not count tables or memos, which are 1.1 to 1.4 GiB. Counting them would stow sandboxes at 8 GiB, which is slower than exceeding it.
- Sealing is not held to the budget. `big-hour`'s backlog had 2.0 GiB of sealed slices at once.
- A transcript that waits takes 0.55 GiB, and an hour's lines 1.0.
- Slots of four bytes would save 0.1 GiB, and shorter renewals about as much at the peak. Terms by number would take a track from 128 bytes to 112, but a small host's terms are nearly all different. None was built.
- `big-fleet`'s biller still took 2.6 µs an event on separate machines, in a minute when it was over its memory. A ninth of that was stalled in prefetches.
