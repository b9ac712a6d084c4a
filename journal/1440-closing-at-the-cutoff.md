# 1440: The biller closes at the cutoff

## Problem

A window waits for every host. In a model of 4,000 hosts, five hours in six end while one is away. The cell's log now has a cutoff, which passes such hosts. The biller must close by it, and still give rows that depend only on the logs.

## Decision

**A late event is folded as a moved one.** It gets its due time and keeps its place, just after its batch is decoded. Adjustments, `--explain`, previews and the rules then needed no change. Rewriting batches before the fold was the first plan. It would have decoded and encoded again every live batch that shares an entry with a backlog, and taken 32 bytes for each queued event.

**Two checks.** A digest covers times, so late events are tallied twice: as folded, and by their own windows. The close checks the cell's cut. The first close that shows a window sealed checks its manifest against all that was billed of it. `complete_through` is rounded down to a window's end, so that it means checked.

**After a recovery, names decide.** A resent event in a closed window is due in the first open one, unless table `names` has it. That needs a checkpoint at the end of the closed windows, which every close leaves. The design had the cell move such events instead, but hosts resend before the cell is told of the bills. If the recovery's watermark is before the closed windows, `tally` stops.

**The setting is in the pin**, so a change ends every pass, and no cell is read before it has been told. The first window is the one that the lowest watermark is in, or on the way back the lowest cutoff. No lost commit can have closed it. Starting at the next window would have been simpler, but would not end a stall that has begun. A checkpoint inside the first window is dropped.

A window at the watermark takes all the late events that are still owed. If an idle cell had cut the first window before the saved cursor, that window has the right rows and names no host.

A biller changes the setting at most once, and only if its flag differed when it started. Otherwise two billers with different flags would take turns without end, since a change leaves neither leading.

## Pacing

`BenchmarkReturn` lands six hours for each of 300 hosts through the cell's real pacing, and gives the slowest close. Each figure is one run, on three cores of a busy machine, with SQLite. The batches come decoded, and making them takes a sixth of the CPU.

| What the cell is told | Hours; 200 sandboxes and 150 events a second on each host | 2,500 and 250 | 2,500 and 10 | Windows of 10 s |
| --- | --- | --- | --- | --- |
| How far it is folded | 10.8 s | | | 138 s |
| The same, but only the slice in hand while slices wait | 0.9 s | 3.9 s | 11.0 s | 5.7 s |
| **As far as the measured rate has paid for** | **0.7 s** | **1.8 s** | **0.7 s** | **2.3 s** |

The first two rows had a fault in the benchmark's clock, which let the cell run further ahead, except in the second row's last three columns. The wrong guess was that folding sets the pace. It takes about 25 ns an event, while a late step takes the general rules and often the archive, about 6 µs. The second row failed because nothing bounds the open slice. So slices are now also cut by their late steps.

The backlog lands at 24 million events a second in the first column, against 37 million unpaced, so the proof comes half as late again. With windows of 10 s, each window has up to 900,000 adjustments.

## What is left

Pacing bounds the slices, and not the window's own finish and commit, which take 2 to 5 µs for each adjustment. On real processes that shared three cores, 300 hosts with six hours of five events a second gave windows of 20 s up to 2.6 million adjustments, and closes of up to 16 s. Every promise was kept. With windows of an hour and twice the events there were 21,000, and the last slice and the commit took 1.1 s. A limit on each window's adjustments was not built: a large zone whose live traffic alone reached it would never catch up.

A backlog is not copied into the transcript, so a close during one waits for the state to be saved. That is 0.6 s for 750,000 sandboxes, and has not been timed with ten million.

## Tests

`TestBillsAtTheCutoffAreThoseOfTheNaiveRules` lands generated histories with absences, restarts, recoveries and changes of the setting. It wants each window exactly, the sums of waiting at each complete window, and each missing event's host named. It catches the planted bugs `due:`. `TestP7ARecoveryUnderTheCutoffBillsEachLateEventOnce` and two other tests run real processes.
