# 2200: A late event costs no more than an awaited one

## Problem

At the cutoff, `fleet-return` took 349 s on 64 machines, where waiting takes 60 to 90. Its 972 million events allow about 200 ns each, on all eight cores. The biller's profiles showed three costs that an awaited event lacks.

| Cost | In that run | Cause |
| --- | --- | --- |
| Reading the archive | One core for 23 s of each minute, while the others waited | [Bug 5600](bugs/bug-5600-each-late-name-asks-the-archive.md) |
| Adjustments | 12% of the CPU | One amount, at 500 ns, for each sandbox and missed window: 130 million for 9 million adjustments |
| Due times | 3% | A time and a move were written for each event, and a third digest taken |

A fourth looked like one of them, and came from live events: [bug 5601](bugs/bug-5601-a-restless-sandbox-keeps-every-step.md).

`BenchmarkLate` had decoded batches with regular times. It now has the workload's traffic in the blocks that a backlog lands in, which are never numbered. It gives each phase's CPU time, how many cores were busy, and the pages read.

## Decision

**Departures.** A sandbox that memory lacks used to need the archive for any event before the slice. The biller now keeps a 32-bit fingerprint of each name that leaves memory. A name that is not among them can have no life later than the oldest that is kept, so it needs the archive only for an event before that. Each proof drops the departures before it, so there are few unless a host is away. Checkpoints have them, since a standby or a restart may begin during an absence.

| Option | Why not |
| --- | --- |
| A filter for each run of the archive | Reasoned only. It grows with the archive, which is kept for good, and misses the records that wait for the next run. |
| Rebuilding the departures after a restart, from the latest runs | Reasoned only. Six hours of this fleet are several GB, against 40 MB of fingerprints. A sandbox can also leave without writing a record, so a run's age proves nothing. |
| A Bloom filter for each generation | Reasoned only. False matches add up over the generations, and each costs a page of every run. |

**Intervals.** A worker only notes each stretch of earlier time. When the round ends, each stripe's intervals are sorted by tenant and swept once, as starts and ends. The ledger gets one amount for each tenant and window. Keeping the differences in the ledger itself would have taken four amounts for a stretch, and the usual one spans five windows.

**Stretches.** Folding takes a late event's place from its own time, and its tally from the digest that the checks need anyway. Moves are written out only for a transcript.

**Look-ups** open their pages on all cores, with one request ahead.

## Figures

CPU in ns for each event, with 30 hosts that were away for two hours, and 100 s of each in a slice. These are three alternating runs on four cores of a shared machine, which grew busier. The hashes of all rows and adjustments were equal. The archive was in memory, so a page cost no round trip.

| | Folding | Billing | All | Cores busy | Pages read |
| --- | --- | --- | --- | --- | --- |
| Before | 44, 50, 55 | 131, 146, 165 | 202, 226, 257 | 2.7 | 43,400 |
| Intervals alone | 42, 47, 50 | 81, 91, 100 | 148, 165, 184 | 2.5 | 43,400 |
| Departures alone | 38, 44, 48 | 83, 101, 115 | 145, 173, 195 | 3.7 | 0 |
| Both | 43, 49, 50 | 60, 67, 68 | 130, 148, 153 | 3.6 | 0 |
| And stretches, with other work that had landed | 33, 34, 41 | 64, 67, 78 | 129, 134, 159 | 3.6 | 0 |
| Awaited | 67, 61, 62 | 187, 168, 168 | 259, 234, 234 | 2.8 | 0 |

The rest are single runs. With the workload's 300 hosts and blocks of 218 s, an event takes **62 ns, on 3.9 of four cores**: 23 to fold, 28 to bill, 7 to close and 4 to save. So the whole return needs 60 CPU-seconds of the Book and its Folder. With a restart after each window, opening pages on all cores alone took the busy cores from 2.8 to 3.5. Saved departures then took the pages read from 20,285 to 35.

| Other traffic | Passed | Awaited |
| --- | --- | --- |
| Two dimensions, and a fifth of the events are meters | 435 | 525 |
| Lives of 10 s | 355 | 535 |
| Trackers' events | 159 | 362 |
| A million tenants | 135 | 245 |
| 20 s of each host in a slice | 398 | 270 |
| 4 s | 1,840 | 537 |

On 64 machines at 5f49b7a3, which also has [the new pacing](2220-helpings-and-turns.md) and saves beside the billing, one run billed the return in 34 s. The biller took 113 CPU-seconds in the 30 s that had nearly all of it, live load included. Reading the archive was 0.01 s of those, and summing intervals 11. Its three windows closed 4.2, 7.7 and 3.4 s late, mostly for staging 2 to 5 million adjustments each.

**Wrong guess.** Late renews were thought to need a fast path. In whole blocks they were already cheaper than awaited ones, whose sandboxes are visited in every window. The harm was in the serial look-ups, which each save made dearer, and in the pacing that answered with thinner slices.

## What is left

A late sandbox costs about 4 µs in each slice, however few events it has. No function has more than a sixth of that: unpacking, two verdicts, putting a step away, packing. A fast path might halve it, and was not built, since [turns](2220-helpings-and-turns.md) give a slice 100 s of a host. A host that is passed all the time and has no backlog does pay it.

An absence during which more sandboxes end than the departures hold, 13 million with 8 GiB, reads the archive for its oldest part. So does any return to a database that goes back to release 0.1 or 0.2.

## Tests

`TestBillsAtTheCutoffAreThoseOfTheNaiveRules` catches the planted bugs in departures and intervals, but for one that `TestBug5600OnlyALateNameThatHasLatelyLeftAsksTheArchive` does.
