# Bug 1142: a cell at its limit is slow to catch up after an outage

**Showed.** All three replicas of `big-cell`, with grants, were killed for 12 s. In two runs (seeds 7403 and 7404) the watermark hardly moved for the remaining 31 s of load. The leader left thousands of connected hosts unheard for over two seconds. The same happened with no outage, when the leader's machine was 80% busy.

**Cause.** It is [bug 3580](bug-3580-a-stall-overloaded-a-large-cell.md) again, for grants. For each entry, the leader sorted and judged every host that the frontier could pass, which took about 25 ms with 15,000. On each turn of its loop it also sorted those behind the frontier, to count 32 of them. So the more hosts were late, the less time it had for their backlogs. A tenth of the cell did not show it, as the cost goes by hosts.

**Fix.** The leader leaves 15 µs for each host that it has passed before it judges again. That delays an early bill by at most 0.23 s, when all 15,000 are late. It counts without sorting. That sorting was also a twelfth of the loop in a profile of `big-fleet`, under the cutoff.

**Test.** `TestAStallAddsLittleToTheLeadersWork`, in which 15,000 hosts have grants and backlog. Its limit is 3.25.

| Code | Statements, as a multiple of a steady second's |
| --- | --- |
| With the bug | 12.0 |
| Counting without sorting | 9.6 |
| Judging at a pace | 5.4 |
| Both | 3.0 |

**On processes.** The logs of the runs that showed it are gone, so this cause fits them and is not proven. The whole cell has not met that outage with grants again.

| One run each, with the load going on | Level after the restart |
| --- | --- |
| `big-cell` on 17 machines, under the cutoff and with no grants, before this fix | 17.7 s |
| 1,000 hosts with grants and 50,000 events a second; all replicas on one core of a busy machine | 10.3 s, of which 8 were handshakes |
| The same with 0.5.0 | 7.2 s, of which 5 were handshakes |

**A wrong guess.** Each batch of backlog was thought to wait for a grant of its own. But a host asks at its welcome for all the grants that its appends have wanted.

**Area.** store
