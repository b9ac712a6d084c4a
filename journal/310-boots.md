# How the journal names boots

Billing charges the time between two tracked events of one `boot`, whatever the lease. So a name that spans an outage is a wrong bill in silence. A needless break costs a moment, which the tracker bridges with a sign and a renew. Every choice below leans towards breaking.

## Where the stretches live

The first draft took the kernel's boot id from the record of wall clocks. That record knows nothing of suspensions, and it merges its entries once they are checked, so a name made from an entry would not last. Package `boots` keeps its own table, on the boot-time clock alone, and `uptime.go` converts. The table is a new field of `spells`, which can already be written on a full disk. Release 0.3.0 ignores the field, and a journal without it derives the table from the wall clocks.

A stretch that begins with the kernel's boot is named by the kernel's id alone, so a new disk in the same boot continues it. Adding the journal's salt was considered. It would leave the time across a change of disk unbilled, to guard against a pause at that same moment. Any other stretch is named by the readings of its first look, so two clones that resume apart differ, and no random source is needed.

## What ends a stretch

| Sign | Why |
| --- | --- |
| Another kernel id | A reboot |
| The boot-time clock gains over 10 ms on the monotonic clock | A suspension. Neither of the two clocks that the journal already read shows one. |
| The wall clock steps forward by over `--max-skew` | It may prove to be a pause. |
| The cell's clock, or a wall clock that crept, gets that far ahead of the kept time | The design lacked this. Events from then on are shifted past the pause, and would have carried the old name with them. |

Breaking whenever the cell's clock is in doubt was rejected: one bad replica clock would break every host of the fleet.

## Estimated shifts

A shift must not change a checksum, so the checksum leaves the boot's text out. A guessed name is `~`, four characters of the old name, and three of a hash of the estimated offset. Keeping part of the old name makes the renaming repeatable after a crash, even with another estimate. All of a boot's spells are renamed together, also those that keep their times, or one stretch would have had two names in turn.

An exact error that a copy learns from the cell also counts as a guess, since the cell does not store which it is. That can list a little time as `guessed` needlessly.

## What the tests found

- **A kernel older than its journal.** The first stretch reached back to the kernel's start. After a disk moves to a machine that has been up for days, that covered the old boot and the outage. A kernel that seems to begin before the last sign of life now vouches only from the first look.
- **Short suspensions.** The simulation cut one to 216 ms, under a first threshold of 250 ms. Another of 60 ms showed that the allowance before the first look could reach back past the suspension. It is now at most the suspension's length.
- **A stamp that waited for a grant** was converted back to the boot-time clock through a wall clock that had stepped, and got no boot. It now keeps the reading of its call.
- **A gap of 2 ms** between the stretches around a step, added for rounding, failed the tracker's bills, which are exact to the microsecond. The stretches now touch, and the wall clock's reading decides the side.
- **A disk that came back to its machine** got the kernel's first name again, which spanned its absence. This was found by reading. A kernel that the table already has now begins a stretch at the first look.
- **A refused append** did not look at the clock ([bug 550](bugs/bug-550-a-refused-append-missed-a-wrong-clock.md)).

## Figures

`TestBoots` ran 2,000 seeds, with 3,751 suspensions and 12,644 boots, of which 1,250 were guessed. Only bug 550 failed. The four planted bugs fall within six seeds.

Appends of 50,000 events of level 1 were timed against release 0.3.0, alternately, four times each, on four cores of a busy machine.

| Events a second | 0.3.0 | Now |
| --- | --- | --- |
| With no ids | 1.82 to 2.39 million | 1.61 to 1.94 million |
| With ids | 0.95 to 1.15 million | 0.90 to 1.03 million |

The profile shows no new step. The cost is spread over copies of the larger `Event`. Keeping the uptime behind a pointer made no difference that could be measured.
