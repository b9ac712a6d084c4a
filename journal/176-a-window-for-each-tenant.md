# A window for each tenant

With grants the store can say that a window is final for most tenants while a host is away. The biller had one position
for all: its book had billed every sandbox up to one time. In a fleet where some host is always away, tenants are released
at many different moments, and the whole window may be hours behind all of them.

| Design | Why not |
| --- | --- |
| Commit the provisional rows of the final tenants | A preview bills every open window again from the book. In a six-hour stall with 10 s windows that is 2,160 windows for each new one. It also does not read hidden renews again, so it is not exact. |
| A second book that runs ahead without the held tenants | Twice the memory and the work. A released tenant has to be moved between books while the first is still stalled. Its archive would share files that the first merges and sweeps. |
| A book for each group of tenants | Groups split and join with each absence, and each needs a checkpoint. |
| **One book, with a position for each tenant** | Chosen. |

Only the last was built; the others were ruled out on paper. No rule looks beyond a tenant and a name, so a round of billing
can simply pass over some tenants. The positions are one time and a map of exceptions. An early round bills a copy of one
window's open slices, which stay where they are: the whole window still sums its tallies from them and checks the manifests.
The book needed one filter, in five places.

## Restarts

Which tenants share a commit depends on when the cell spoke, so a restart groups them differently. The database therefore records
how far each tenant is closed, and not which parts were written. A biller bills again from its checkpoint and drops the lines that
are there. That also makes the flag safe to turn off. A window's counts (`lapsed` and so on) cannot be split by tenant
afterwards, so they are carried in the book and written with the whole window.

One book gives up something that two would have had: the whole window does not work the early rows out again, so it cannot compare
them. In its place are two cheap checks. Before any tenant closes, the biller's count and digest must equal the cell's at that very cursor.
When the window is sealed, the events in its rows must add up to the manifests'; a difference is an unresolved `resealed`. The full
comparison is in tests: against the naive rules, where about half of the rows close early, and in the simulator against a second biller.

## Order

A host that returns after six hours releases 2,160 windows at once. One part is in flight at a time, and the next is chosen when it is done:
first the tenants that nobody holds, and then the lowest position. Highest first would serve short absences sooner, but groups would then never
merge, and k groups cost k²/2 rounds.

## Figures

`BenchmarkStallByTenant`, one run on 6 cores of a machine that others were loading, with SQLite. One tenant in a hundred is held throughout.

| Stall | From final to committed | Memory, and `--memory` | The held tenants, on return |
| --- | --- | --- | --- |
| Six hours of 10 s windows; 10,000 sandboxes, 2,000 tenants, 22 million events | 11 ms median, 59 ms worst | 128 of 167 MiB | 1.8 s |
| Two real hours; 200,000 sandboxes that live ten minutes, 20,000 tenants, 24 million events an hour | 1.7 s worst | 608 of 909 MiB | 0.2 s |

The second row is the price of a frontier that stops only at windows' ends. A healthy biller does an hour's work in slices as it passes. Once a
host is away, nothing is final until the hour ends, so the rest of the hour is billed then. A frontier that also stopped at every five minutes would remove that,
but a grant starts at the frontier, so it would also move more of an absent host's ungranted events.

## End to end, at a small scale

The whole of `never-whole` (4,000 hosts, 36 replicas) overwhelmed the one shared machine, and was stopped. These runs keep its faults and its
rate for each host, in two cells on 6 contended cores. The same nine absences hold a larger share of a smaller fleet. The checker passed in all four.

| Run | Load average | Rows within 5 s | Running time | p99 if not held | p99 for a new grant |
| --- | --- | --- | --- | --- | --- |
| 250 hosts, seed 10 | about 350 | 97.5% | 68.9% | 2.4 s | 36 ms |
| 500 hosts, seed 11 | about 200 | 86.3% | 58.9% | 18.6 s | 78 ms |
| The same again | 50 to 175 | 98.7% | 70.1% | 3.4 s | 12 ms |
| `fleet` with grants, 100 hosts for 80 s | about 100 | 98.7% | 91.2% | 1.3 s | 31 ms |

Whole windows took 79 s at the median in the third. The second had an election that no fault called for, which points to starved processes, but its
logs were not kept, so that is a guess.

## On separate machines

On 27 machines, `never-whole` ran whole at the first try (`c2e0159`): 99.66% of rows and 72.7% of running time closed within 5 s, and a new grant took 15 ms at p99. The machines were nine tenths idle,
so the scaled runs' misses had come from their smaller fleets and their crowding.

We then expected `fleet` to do as well, having fewer absences. It closed 15.1% of rows and 10.5% of running time within 5 s (`33132d7`), with a steady close of 8.3 s at the median. Appends took 2.3 s at p99, and
a hold keeps its host's bound down, so starved hosts would explain much of it. But the biller had 800,000 running sandboxes in 10 s windows by tenant, which had never been run either. We took no profile.
The next run needs hosts on machines of their own, and a run without grants beside it.

## What the seeds showed

With the shipped biller behind the deterministic simulation, one seed in 200 gave other totals than the recovered cell's events. The oracle was wrong: it
took each window from one life of the cell, and a window closed in parts can have rows from two. It now goes by tenant, and also fails an event that is billed in both.

## What is left

`cell recover --bills` names the events of whole windows, and refuses a database in which some are closed for only some tenants. Naming a part
would take a range for nearly every event, since tenants interleave in each journal.
