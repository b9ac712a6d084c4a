# Stories, and three faults in the rules

## The problem

Generated sandboxes never left their host, always had a lease, and were never retried, so no workload reached the rules that were wrong. One generator now tells the story of a name, with a record of what ran. The simulator and the deterministic simulation both act them out.

Bills are by tenant, and skew makes the truth a range. Summed over a tenant, the ranges would hide a wrong sandbox. So there are two steps: each bill must equal the rules exactly, and the rules must give what ran for each story.

## What the stories found

The first draft of the new rules passed its 42 worked examples, and was wrong for 2 to 3% of 20,000 stories on several hosts. Most of those were the generator's claim to know too much (below). Three were the rules':

| Events (host, second) | The rules gave | Change |
| --- | --- | --- |
| a 0 claim, size 4; a 1 hibernate; a 3.6 wake; a 3.9 reap; a 4.5 claim, size 2 | The wake had the size of the later claim, since a stay looked a second ahead for its terms. | It looks no further than its own stop. |
| a 0 claim, size 1; a 1.6 reap; in another cell, b 2 claim, size 2; a 3.4 adopt | The adopt had its own cell's stale size. | A take that crosses cells has the terms last heard in any. |
| a 0 claim; a 1 hibernate; in another cell, b 4 wake; a 7 adopt; a 10 reap | The second cell charged an hour, since a take after its own cell's hibernate cut nothing elsewhere. | That holds only if the sandbox has not crossed since. |

With those, none of 200,000 stories is wrong.

## What events cannot show

These stories are judged by the rules alone. In the first two the rules charge too little:

- After a failover the old host says no more. If its last event was within a second of another host's cut, as after an aborted migration, skew could have put them in either order.
- A late hibernate follows a wake in the journal, and the host then falls silent. That reads just like a stop whose time is a little early.
- Lapsed leases, crashes, and reaps by a collector.

Cells are billed apart, so during a migration between two, both charge until the old host reaps. The check allows exactly that overlap.

In `daemons`, half of the time is judged by the rules. Abandoned sandboxes with no lease are charged to the end of the run, and so weigh much more than their number.
