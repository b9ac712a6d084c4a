# A standby defers to work

**Problem.** A standby judged the leader by its writes. But a leader can bill, save and stage for minutes with no commit, and a takeover throws that away. Two healthy billers could close nothing for ever (bugs [5100](bugs/bug-5100-billers-take-turns-in-a-backlog.md) and [5101](bugs/bug-5101-billers-take-turns-in-a-slow-close.md)).

**Decision.** Only the leader knows whether it is working, so it says so, in a second entry of the roster.

| The leader | The standby waits |
| --- | --- |
| Is idle, as when it cannot reach a cell | 10 s |
| Bills or saves, and has finished no window | 100 s. The standby is ahead, so a takeover loses little. |
| Has a finished window, whose close keeps coming nearer | As long as that takes |

Any such judgement can be wrong, as when a full link holds up the renewals. So a biller that has lost a finished window to a takeover doubles all its waits, until something closes.

| Rejected | Why |
| --- | --- |
| Only doubling the waits | It ends the turns, but a close of 300 s would take about twice as long as with no standby. |
| Counting the staged pages in the database | They are invisible until their statement ends, and billing writes nothing. |
| A counter in the leader's own entry | On SQLite that rewrites a file four times a second, which can wait for the disk. A second entry is only touched. |
| Any finished window counts as work | Tried. A writer that was stuck between two commits kept its standby waiting, which an older test showed. Only a step that is under way counts now. |

**Figures.** In simulated time, two billers close six windows in 31 s with slices of 2 s, and in 112 s with saves of 45 s. Before, neither backlog had closed after 15 minutes. On real processes, a window that one biller closes in 44 s over a slow link now takes 43 s with a standby.
