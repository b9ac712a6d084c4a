# The excuses of the seeded fleet

`TestP9TheBillsOfTrackersAreWhatRan` excuses time that no tracker can bill rightly. An excuse that is wider than its reason hides faults, so each was compared with its reason.

| Excuse | Was | Is |
| --- | --- | --- |
| A death with no time | 12 s after every such death | The lease in force, and only if a break, an adopt, a wake or a restored image came before any note of the death |
| A restored image | Free time for every sandbox, on any host | Only time that ran on the image's host |
| Unwatched time | Whatever the naive rules listed | The real biller must list it too |
| Before a boot's first evidence | A reboot, and later suspensions of a sandbox that a reboot restored | The same. Without the suspensions, 2 of 2,000 seeds fail: the next tracker cannot know when the sandbox was restored. |

The test now also judges memory, the window of each meter, time that is covered twice, and covers of size zero. The last found [bug 690](bugs/bug-690-a-stray-resize-revived-a-sandbox.md). The others found nothing.

## What the narrower death found

Ten of 2,000 seeds charged a dead run until its name was started again. In each, the doubt between the two runs was absent or had no effect.

| Fault | Fix |
| --- | --- |
| The doubt was an append of its own, and a crash lost it | It goes in the take's append, if the journal can date the take |
| It was an assumed reap, which a later `heard` of the old run overruled | Before a start it is a `missing` note |
| With an uptime it had the take's own moment | Its uptime is a microsecond less too |
| After a step back of the clock, the start looked older than the run | A change that has just happened is the last |
| An earlier tracker had assumed the end only after the late start | A late start with no known run before it gets a doubt |
| A renew of the new run made the start look older than the listed run | The list gives the time of the last change |

## What failed

- **A rule in place of the doubt.** Rule 12 could let an event cover nothing if its host's next event is a new claim, and the tracker would need none of the above. But another host may save a run's stop, and lives of that kind lost up to 92 s.
- **An assumed reap after a late stop**, to take the sandbox off the list. It also took off a late wake that was dated before the reap, and a daemon that relies on `Alive` alone would then have lost that run.
- **A doubt before a wake too.** It mended 4 seeds of 12,000. But another copy of the journal may have saved the hibernate, and the run before it then lost its lease. So a wake is excused as an adopt is.
