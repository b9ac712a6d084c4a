# Holding bills to what really ran

## The problem

The simulator compared each window's count of events with the bill's, and nothing else. A biller altered to charge nothing passed `smoke`. The biller's own tests compared it with a naive twin of the same rules, so wrong rules passed too.

The check had to work at a billion events, on machines that talk only to the cells, without slowing what is timed.

## Options

| Option | Why it lost or won |
| --- | --- |
| The cell's checker bills every event by a naive reference | That is a second biller in the timed path, and it only restates the rules. Not built. |
| Read the log again at the end | Retention has dropped it in `soak`, and it is still only the rules. Not built. |
| Each host adds up true durations, with a tolerance for the time that an append takes | The tolerances add up: a few milliseconds on lives of five seconds would hide an error of 0.1%. Not built. |
| Each host checks that every stamp lies within its append, by true time, and then adds up stamps | Exact to the microsecond, since one host's skew cancels. Chosen. |

The ledger costs 67 ns an event (`BenchmarkLedger`, on a busy machine). A backlog pays that while it is written, before anything is timed; live load at 95,000 events a second pays 0.6% of a core. A host that may die or have its clock stepped cannot know what lands, so its cell's checker keeps its ledger.

Sums go into 256 groups of tenants, each also weighted by a hash of the name. A table of tenants from each of 1,000 machines would have been most of the records.

## What it found

The released biller, on plain traffic that had always passed:

| Workload | Billed, s | Owed, s |
| --- | --- | --- |
| `smoke` | 4,683.8 | 4,515.9 |
| `store-faults` | 13,124.8 | 11,499.6 |
| `host-faults` | 11,867.0 | 11,300.2 |
| `clock-faults` | 5,610.7 | 4,745.0 |
| `peak` | 6,915,463.0 | 6,915,446.7 |
| `daemons` | 129,141.4 | 73,956.1 |

It passes `real-hour`, which has no holds, faults or migrations. The check on stamps also failed, on a restarted agent: it stamped events 0.45 to 0.72 s ahead, at its ceiling, and did not mark them.

## A wrong guess

The ledger's quick path first billed a reaped sandbox "until its reap", and the reference drops events at or after that time, so it lost the reap. No workload showed it. A property test against the reference on whole histories did, at its 14th seed.
