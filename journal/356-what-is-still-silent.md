# What is still silent

No known bug should lose data or bill wrongly with no mark. Each remaining suspect was reproduced in a test.

| Suspect | Found | Now |
| --- | --- | --- |
| Bug 276, with a twin at another seq | Three events landed twice | A named stall |
| A reused id with other dimensions | A meter was lost (bug 680) | It lands |
| Bug 166, after `--max-late` | The stop was stamped | It is refused by name |
| Bug 324 | Billed twice, and listed | A limit |
| A second CloudEvents id | The cursor diverges, and a sealed window is `resealed`. An open window has no mark. | A limit. The docs say not to merge exports of open windows by id. |
| Bug 154, untracked | 1 s was billed as 26 minutes | Listed since, as [361](361-marking-guessed-events.md) tells |
| Bug 403, with a bare time | An event was billed an hour early | A known issue |

## Why bug 154 had no mark at first

These options were reasoned about. None was built.

- **List each untracked event with `clock_fault`.** That misses nothing, since one of two parts that disagree has been shifted. But it also lists every exact correction, so an ordinary step of a clock would raise the alert for unresolved bills.
- **List neighbours in different epochs.** The original goes on in the same epoch if its copy saved nothing of its own, so that misses cases.
- **List neighbours with different corrections.** The first event of every exact correction looks the same.
- **Owe the second part.** That turns some misbilled minutes into a declared loss of every event in the part.
- **Give an untracked event a guessed `boot`.** This is the right one, as only the journal knows that a shift was a guess. But `boot` now means that an event is tracked, in JSON, in Parquet and in rules 10 to 13. It takes a field of its own, and a level.

## Why bug 403 is no limit

An original that is connected while its clock is wrong could give the cell that clock's first and last readings. Only a clock that was seen while cut off is beyond any system.
