# The last second of an hour

A real hour closed in 1.1 s on an idle machine, and in 10.5 s with the whole simulation on eight busy cores. We blamed the last slice, which was five minutes. It was worse than that.
Slices far ahead of the watermark last until their window ends, and the workload's live events arrive while the watermark is still in the backlog. So the last slice was most of the hour,
as it would be after any stall of ten minutes.

| Design | What a close then costs |
| --- | --- |
| Bill ahead: charge each running sandbox to the hour's end, and correct it | The sandboxes with a new event |
| Write the rows beforehand, and at the close only those that changed | As much as now. A row counts events, so one second's 50,000 change nearly every sheet of 32 tenants. |
| **Cut slices 25, 5 and 1 s before the end** (46317ac) | The sandboxes with a new event, and one addition for each of the others |

We had meant to bill ahead. But it needs the short slices too, or there is no moment at which to be ahead, so those came first. With them the last slice took 66 ms on eight cores.
Charging the sandboxes without an event was 260 of its 490 CPU-ms, and 1.3 of 2.1 CPU-s with a million tenants. So billing ahead could gain about 35 and 170 ms, on closes of 530 and 1,300.
It would give every round, checkpoint and preview two ends, one for events and one for charges, and we did not build it. Slices needed no change to the rules or to what is stored:
differences telescope, so any cuts give the same bill, and the property tests now cut this way too.

In the last five seconds the biller begins no checkpoint, merge or provisional bill.

## After catching up

Checkpoints and provisional rows were rationed by the clock, from what the last ones had cost. A backlog passes hours in seconds. So the log showed a level biller whose last checkpoint was two hours of events old, and
which made no provisional rows for over 90 s because one made in the rush had been dear. The simulator judges a plain `tally` to be level by those rows, so some of the [92 to 131 s](183-against-the-release.md#the-real-hour)
that we had put down to slow billing may have been this. Both are now due as soon as the watermark is near the latest events and no longer races.

## What provisional rows write

They were limited to 20 KiB a second, which we had taken to be 1.8 GB a day. We wrote 132 drafts of 20,000 tenants, with PostgreSQL checkpointed and vacuumed after each 11, as five minutes would be.
SQLite wrote 1.15 bytes for each of ours. PostgreSQL wrote 3.6, of which 2.3 were its log; deleting the old value presumably logs those pages whole. That is 6.4 GB a day, so the limit is now 12 KiB.

Checkpoints are far more: 128 MB for a million sandboxes, 13 times an hour, which is 40 GB a day before the database multiplies it. Most sandboxes have a new renew in each, so writing only the changed ones would save little.

## Closing by tenant

Short slices do nothing while a host is away, since no part of the hour is then final for anyone. Two designs would serve, and neither is built.

| Design | Against it |
| --- | --- |
| Bill ahead of the watermark, and take the absent host's events as late ones | A checkpoint is a time, with every earlier event in it. It would need a position in each journal, as in a large fleet some host is always away. |
| A frontier that stops at every slice | The better one: nothing is guessed. It changes the store's grants, their model and the readers' `Early`, and checkpoints would hold totals for several windows. |

So that close still grows with the absence. At 1acf608, on eight cores, a million sandboxes took 1.2 s after 20 minutes of it (`BenchmarkHourEnd/by-tenant`, one run), and three quarters of that was billing their steps.

## Every run

Milliseconds from the hour's end to its commit. A star marks a run that failed because the biller was not level 20 s before. [Performance](341-the-figures-of-three-releases.md#a-real-hour) has the commits and seeds.

| | Now | The release |
| --- | --- | --- |
| PostgreSQL 7 ms away, idle machine | 520, 606, 514 | 54,526, 53,740, 54,002 |
| PostgreSQL, eight busy cores | 651, 545, 473 | 10,355\*, 7,799, 6,095 |
| SQLite, eight busy cores | 420, 459, 442 | 3,949, 3,605\*, 4,686 |
| A dropped connection, eight busy cores | 889, 590, 660 | |
| On the way, idle machine (ad260c8): 7 ms away; SQLite; a million tenants | 533; 469; 1,311\* | |
| On the way, eight busy cores, 7 ms away: only the short slices (46317ac); with a drop (ad260c8) | 1,311\*; 889 | |

The starred run with a million tenants was level, but a stale draft that had waited for the database put the next one off by five minutes.

A restart is `faults: [{at: 118s, for: 1s, do: kill, target: biller}]`. It goes on from the checkpoint of 25 s before the end, and loading that takes 1.8 s on eight cores, most of it fetching pages one batch after another.

For a standby we started a second `tally` beside the simulator's, and killed the first for good. The close was on time, but the survivor happened to have made the last commit, so this was the easy case; the other should cost about a restart.
And the two had overtaken each other 44 times in three minutes, each time loading the state again. A standby competes for every checkpoint and merge, where it should write only when the other is late. That is not built.
