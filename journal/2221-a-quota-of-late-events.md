# 2221: A window takes only the late events that it can close in time

**Problem.** With [helpings and turns](2220-helpings-and-turns.md), and cheaper late events, `fleet-return` was billed at the cutoff in 34 s on 64 machines. But its three windows had 3.0, 5.1 and 2.1 million adjustments, and closed 4.2, 7.7 and 3.4 s late. The goal is 5 s. Staging took 0.85 µs for each adjustment while the next window's backlog was being folded, and 0.57 µs once that had ended.

**Decision.** The biller times each close that has many late events, from its last slice to its commit. The next window takes as many as that shows can be closed in 3 s. Backlogs also pause while such a close is under way, so that it has the cores.

A close can be slow for reasons that no quota helps, such as a save of ten million sandboxes. So the pause for a close ends after a third of the window, and the quota applies only after a further fifth. Neither applies beyond 8 s from a window's end: a long window has few adjustments, and a pause would put its proof off.

| Option | Outcome |
| --- | --- |
| Only pausing during a close | By arithmetic it settles at closes of 3.2 s for that fleet, but by swings: 4.6, 2.5, 3.4. A slower database has no bound but the window. |
| Pausing from the moment that the cutoff passes the window's end | Tried. The pipeline drains for nothing where closes are quick. The 40 simulated returns took 1.09 times the least, and take 1.03 without it. |
| A first quota of seven tenths of a window's helpings | Tried. A helping is a poor measure of the rate. It did not bind where it was meant to, and cost another seed a quarter of its time. |
| Timing only the oldest close that waits | Tried. Behind a slow commit the next window went unmeasured, and the third closed 6.1 s late. |
| Counting adjustments, and not late events | Not tried. They are counted only as the window is finished. |

**Figures.** These are simulated, with that fleet's costs and twice its backlog.

| The commit, for each late event | The return | The windows' closes |
| --- | --- | --- |
| 13 ns, as measured | 56 s | 5.3 s, and then 3.0 |
| 26 ns | 84 s | 10.3 and 5.3 s, and then 3.6 to 4.4 |

**What is left.** The first full window of a return has no measure, and had no quota until [bug 6065](bugs/bug-6065-a-returns-first-window-had-no-quota.md). On real processes, a biller on one core with its database 40 ms away took 102 million late events and 7.5 million adjustments into such a window, which closed 5.3 s late. Backlogs then paused for that close, and the next window took 2.6 s. That return ended before the quota applied, so only the simulation has shown the quota itself.

In `big-fleet`, before the quota, a return landed only 11 million events in each window of 30 s, with the biller's machine a third idle. Its live slices take over a second, which probably holds the helping at its least. Its closes take over 3 s, so the quota pauses that return for up to two fifths of each window, and [more than doubles its time](2390-returns-at-the-limits.md#a-hundred-thousand-hosts). Helpings that last a tenth of a long window, and a quota that leaves out a close's fixed cost, were not tried.
