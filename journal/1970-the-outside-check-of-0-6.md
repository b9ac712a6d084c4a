# 1970: The outside check of 0.6.0

**Problem.** Money depends on two new promises that no record had judged: an amendment counts once, and a period's sum equals its rows. [The list of promises](../blackbox/promises.md) lacked them, the collectors, and much of what the manual says of trackers and restores. It now has those, and says which this check does not cover.

## Amendments and sums

The lane `adjust` is an operator whose commands are killed, raced and repeated, against either database. Meanwhile the leader, the billers and PostgreSQL fail, or the cell is recovered.

An amendment changes rows that the other rules compare with what ran. Leaving its tenant out would have hidden the very fault in question. So the judge compares what the cell keeps with the commands and, for a void, with what really ran. It then takes exactly that out of each biller's rows, and the older rules must hold to the microsecond. A void may differ from what ran only if every biller lists it as `voided`, or if its tenant's total cannot be judged.

Sums are asked for as their last window closes, and compared with the final rows. The scenario `adjust` has 17 planted faults.

## A starved proxy

The proxy's thread was put at a low priority on one core with busy loops, or its process was stopped.

| Scenario, seed | Starved by | Verdict |
| --- | --- | --- |
| `brief`, 133 | One loop, for 100 s | Passed |
| `brief`, 133 | Three stops of 9 s | Passed |
| `cutoff-drops`, 41538 | Two loops | Passed |
| `cutoff-drops`, 41738 | Twelve loops, with a pause of 72 s | Passed |
| `cutoff-drops`, 41938 | Twelve loops, to the end | **Failed** |
| `cutoff-drops`, 42238, after the fix | A stop of 30 s in the last reading | No verdict |

The failure was the checker's. The last reading of a replica gives up after 50 tries, and that replica could reach no leader through the proxy. That wait left no note, so it could not count as starved. It now leaves one, and its patience is the same. With that note added, the record has no verdict. With the note and no shortage, it still fails. The same seed then passed, since timing differs.

## Runs

Each had six cores of a shared machine, and often shared those with the judging of the run before. No record broke a promise.

| Commit | Scenario, seed | Verdict |
| --- | --- | --- |
| 5a686fc2 | `cutoff`, 93134; `brief`, 41133 | Passed |
| 5a686fc2 | `adjust-recover`, 41244; `adjust`, 41242 | **Failed**, by the checker. Its operator repeated for 90 s a credit for a tenant with no bill, which is rightly refused. The manual had left that out. The new judge also had two mistakes. |
| 5a686fc2 | `adjust`, 41342; `adjust-cutoff`, 41343; `adjust-recover`, 41344; `brief`, 133, twice | Passed |
| Between | `cutoff`, 93136 | Passed. The old plants would have found a fit window in this record too, so it does not prove [their fix](bugs/bug-4300-a-planted-fault-that-was-true.md). |
| Between | `numbered`, 41439; `daemons`, 41424 | Passed |
| Between | `adjust-recover`, 41444 | **Failed**, by the checker. It waited to credit a window that its own cut held open, and so repeated its commands before the recovery. The 14 amendments that it called lost were all kept. |
| Between | `adjust-recover`, 41644 | **Failed**, by the checker. It insisted on undoing an unbilled credit that the recovery had lost. Every amount was right. |
| Between | `adjust-recover`, 41844; `consumers`, 42018; `numbered-recover-archive`, 42141; `adjust-cutoff`, 42143 | Passed |
| eeda138d | `numbered`, 51039 | Passed |
| f22e950c | `adjust`, 52042; `cutoff`, 53034 | Passed |
| d236d652 | `adjust-recover`, 54044; `brief`, 133 | Passed |
| 109ab846 | `cutoff-drops`, 55038; `brief`, 133 | Passed |
| 75c350bd | `brief`, 133, twice | Passed |
| 70a721ed, after the last fix, with eight quiet cores each | `adjust`, 61042; `cutoff`, 62034; `numbered`, 63039; `adjust-recover`, 64044 | Passed |

"Between" is the main line as it grew from 5a686fc2 to eeda138d. A scenario's seed is `--seed` plus its place in the suite.

## Not checked

The collectors, hosts' labels, named trackers, the refusals of named cells and of a restored database, `--period`, a day's midnight, amendments through a delivery, `--row` with a time, `--lost-cell`, a lossy leader, and an agent that restarts while it reads its ids. Only the Go tests show those.
