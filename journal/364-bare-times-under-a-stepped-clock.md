# Bare times under a stepped clock

A daemon that was written for release 0.3.0 gives no uptimes. The [check on real processes](347-the-tracker-on-real-processes.md) did not judge such a daemon near a step of 30 s, and had measured large errors there.

## What the errors were

The check was run again with those windows judged. In four runs, with steps alone, with kills and cuts, and with every fault, no such window was wrong. The only large undercharges were on hosts that also rebooted, where the check's truth counts time that is documented as free. The records of the first two runs were gone, so that their errors had the same cause is likely and not proven. Release 0.3.0 ran the steps alone with one wrong window, in a sandbox whose meters it had refused.

The check never steps a clock while the daemon or the agent is down, and that is where the new tracker was worse. The seeded worlds of package `host` exist in both releases, so the same plots were run on each, with no uptimes.

| Misbilled histories | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| Any trouble, with steps of 30 s | 0 of 200 | 3 of 400 | Those three are right ([bug 740](bugs/bug-740-a-start-doubted-its-own-run.md)) |
| A step of 30 s while the daemon is down | 0 of 150 | 29 of 150 | 1 of 150 ([bug 742](bugs/bug-742-a-time-that-two-clocks-showed.md)) |
| A slow boot that shows unsaved changes' times again | 0 of 200 | 54 of 60 | 0 of 200 |

In the one that remains, the later reading contradicts the next change by under a second, which counts as in order.

Two slow boots still failed at first. The journal took the `missing` note before a late start for a reading of the slow clock, since the note preceded saved changes. Such notes now keep their times.

`hardStarts` has no uptimes again, as in release 0.3.0. Its seed 166 showed that a deduced uptime must not count as sure for a change that is saved already: a restart then saved one more event.

## The choice

Nothing new is guessed. A history states the order of each sandbox's changes, and a reading that contradicts that order is ruled out. The journal does this, since only the journal has the clocks. The tracker passes the result on as an uptime, so no other code changed. Bringing back the lookup of release 0.3.0 was rejected, as the bills would again depend on the tracker's copy of the journal's dating.

The Python client gives uptimes only once it has seen a step, and only if it has the agent's boot id. Going by the use of a socket was tried first. A container can have a boot id of its own, and all of its changes would then have been unwatched.

## A second reading of what the check accepts

| It accepts | Verdict |
| --- | --- |
| The refusal of an old resize that is given again | Stands. The first was saved with its meters, and the sums of meters are still judged. |
| The lost meters of a refused resize, on a sandbox that was left out or wrongly denied | It hid [bug 743](bugs/bug-743-a-late-resize-of-an-abandoned-run.md). A resize is still refused if a second tracker has begun since the assumed end. Saving the meters of a refused resize was rejected: a refusal is documented to change nothing, so a daemon may report them again. |
| A stale list after a step | Too wide, since it excuses any name on that host. The bills are still judged. |
| Refusals on a restored journal whose history left the sandbox out | A limit that the manual states. The daemon is told, and time and meters are still judged. |
| A yes that is dated before its take costs up to a lease | Stands. The client has broken its rule. |
| A stop with the label `plimsoll.assumed` is billed to the last renew | Stands. That is the label's meaning. |
| A stop past `--max-late` is refused, and the sandbox runs on | Stands, as in release 0.3.0. The bound is wide only if the stop was refused. |
| A bad `uptime` whose refusal did not name the field | The message now names it. |
