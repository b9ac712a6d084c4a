# The cell keeps the times that a wrong clock showed

A copy billed a bare time an hour early, though its original had been connected while the clock was wrong ([bug 403](bugs/bug-403-a-copy-never-saw-the-wrong-clock.md)). The copy learned of a clock only from callers' times that the original had corrected and landed.

## The design

A connected journal reports each wrong clock of its present boot: the error, the first and last readings, and whether the clock has ended. The cell stores up to 16 for a host, and every welcome has them. The other journal then dates a bare time by the rule that the first journal would have used.

| Choice | Why |
| --- | --- |
| A new field of the control that holds guesses | Release 0.3.0 stops at an unknown control, but keeps an unknown field. So this works at level 1. |
| A host with no guess is dropped first from the table of 4,096 | Wrong clocks are far commoner than guesses, and must not push them out. The rank is in `said_at`, so both releases drop the same host. |
| Only the present boot is reported | An earlier boot's error may be an estimate. |
| A clock that is still wrong is reported every 2 s | Its last reading is then a fact to within the skew. Nothing is assumed of the time after that. |
| Any journal that has run for five minutes since has the cell forget the clock | A journal forgets its own clocks then. Time in which the host was down does not count. |
| A cut-off journal remembers its late bare times in memory | A record does not say whether its time was bare, backfilled or dated by an uptime. Going by records would move true times of the last two kinds. |

## What failed

- The first draft reported a stretch up to the next look at the clock. After a gap of ten minutes that claimed readings which nobody saw, and `TestP9AnotherJournalsSlowClockIsForgotten` billed a true time an hour late. Only the skew of such a gap is now reported.
- A journal that is restored with no reboot has one stretch that spans its original's run, so it seemed to have watched the clock. In the clock's own boot, only what the present process saw now counts.

## Why the inference from the log stays

`foreignclocks.go` also corrects readings from after the original's last report, for up to five minutes, if a landed event shows the clock. Assuming as much of every reported clock would bring back [bug 432](bugs/bug-432-a-foreign-clock-moved-a-true-time.md) for more hosts, and assuming nothing fails `TestP9AJournalCorrectsATimeFromAClockThatOnlyAnotherSaw`. It is also all that a cell has while its leader or the original is of release 0.3.0. Reported readings come first.

## What no system can tell

A clock is an hour slow from 11:00 to 11:01. At 11:02 a daemon gives the time 10:00:30. Either the event happened at 11:00:30, or it happened at 10:00:30 and is an hour late. The disks, the clocks, the cell and the append are the same in both. The original takes the more recent reading, and a copy now does too, where it used to take the older one.

## Tests

`TestP9TheNextJournalCorrectsJustTheTimesThatAWrongClockShowed` has 120 seeds. These bugs were planted one at a time:

| Planted | Seeds that fail |
| --- | --- |
| The welcome's clocks are ignored | 120 |
| A cut-off journal remembers no bare time | 46 |
| The skew is allowed after a clock that has ended | 43 |
| A restored journal's stretch counts as watched | 35 |
| A fast clock always wins | None, but a scripted test fails |
| A clock may show a time after it was given | None: the journal was watching then, which also rules it out |
