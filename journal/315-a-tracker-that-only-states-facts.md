# A tracker that only states facts

## The problem

The tracker of 0.3 corrected its own earlier events, so it had to find all of them, in every copy of the journal. It also made up wakes, reaps and missed renews from a list that could be wrong. Twelve known bugs came from those two habits, and each fix needed a twin in Python.

## The decision

The tracker states changes, renews and three notes: `heard`, `sign` and `missing`. The biller, which sees every copy's events, works out the bill by rules 10 to 13. `internal/agent/tracker` has a core with no goroutine or clock, and one driver that both `host.Track` and the agent use.

Changes, signs and renews have separate queues that take turns, so a change waits for at most one append of 1,000 renews. With 100,000 sandboxes and 20 ms appends, no change waited over 40 ms. One `Record` costs 19 µs beside the journal.

A change counts as soon as it is given, so that `Alive` is asked while the journal fails. If the journal then refuses the change, or had it from long ago, the change is taken back with the renews that rest on it.

## Where the first design fell short

| The design | What went wrong | Instead |
| --- | --- | --- |
| After a suspension, a renew is due at once | A step forward of the clock also ends a boot. With the daemon down, all the time from the step to its return was free. 0.3 billed that time. | A suspension or step leaves sandboxes running, so the tracker states a renew at its end. A later change's `heard` overrules it. |
| A listed sandbox gets a sign for each reboot | A sandbox that died at an unknown time was charged until the reboot, however long after. 0.3 charged a lease at most. | A sandbox that nobody vouches for is signed only within its last lease. |
| A change past `--max-late` gets only `heard` | If that change was never saved, the `heard` of the change before it holds for ever, and a stop then hides a whole run. | No `heard` for a change whose successor looks too old. An old stop is saved without its meters, and an old take gets one renew at the horizon. |
| A duplicate that is not from the history changes nothing | A duplicate may be this tracker's own append whose answer was lost, or a stop that an image's original saved. | The result's `seq` tells the first. The second counts if it follows a known change. |
| A `missing` is enough before a new take | An adopt on the same host let rule 12 cover the dead time up to it. | An assumed reap goes just before such a take. |
| A resize outside any run was refused, so drop it | Its take may come late. | It is kept aside until a late take claims it. |

The renew at the end of a break took five tries. Saying it for every change of the history trusted bare times, and a clock that had shown a time twice then put a renew before its take. Saying it only for fresh changes lost it whenever the daemon died between two appends. Saying it before the change was saved let it outlive the `heard` that should have overruled it. It now waits until the whole history is saved. It goes by the uptime or a steady clock where there is one, and by the journal's list otherwise.

## Evidence

`TestP9TheBillsOfTrackersAreWhatRan` runs the real core, journal and biller on up to three hosts. It compares every instant with what ran, and every window with the rules. Its first 400 seeds had 50 wrong histories. All were faults of the tracker or of the test's own truth; the biller never differed from the rules. Nine planted bugs are each caught.

Of 12,000 further seeds, 38 were wrong. After their fixes, 3 of 12,000 fresh seeds are wrong, each by under 2 s; see [bug 561](bugs/bug-561-rare-tracker-histories.md). That run had 533 hours of running and 194,202 adjustments, and excused this much:

| Limit | Time |
| --- | --- |
| Free between a boot and its first evidence | 15.7 h |
| Free after the last evidence | 4.5 h |
| Wrong, and listed as `unwatched` | 26 min |
| Charged within a lease of a death that has no time | 12 min |

Power cuts are constant in these histories, which is why so much time is free. The generator leaves out what docs/integrating/daemons.md lists as silent: under a wrong clock every change has an uptime and comes in order, and a host does not reboot twice with a wrong clock unchecked. The scenarios in package `host` cover bare times under wrong clocks.

## What it costs

A meter is no longer evidence that a sandbox ran. A bare time that two clocks showed is no longer placed by its neighbours, since that needed a lookup; `host.Now` gives an uptime instead. Each start says `heard` again for every change of the history, and a sign for each break of the last day.
