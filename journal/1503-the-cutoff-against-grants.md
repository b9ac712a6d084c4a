# The cutoff against grants, and how the simulator checks it

## On the same traffic

We ran `never-whole` with a tenth of its hosts and tenants, in two cells of 1,200 events a second, and with all of its faults. So a larger share of hosts was away than in the full workload. Each pair ran side by side under TLS, on three shared cores. The cells give the first run, and then the second.

| | `--close-at grants` | `--close-at cutoff` |
| --- | --- | --- |
| Running time billed within 5 s | 61.4%, 62.5% | 99.87%, 99.87% |
| Running time refunded later | None | 0.0017%, 0.0017% |
| The slowest window, for all tenants | 196 s, 198 s | 4.4 s, 2.7 s |
| The slowest proof of a whole window | The same | 201 s, 201 s |
| Healthy hosts passed | | 5, 0 |
| A take that needs a grant, p50 and p99 | 87 and 741 ms, 55 and 432 ms | No wait |
| The biller's memory | 286 MiB, 310 MiB | 95 MiB, 97 MiB |
| CPU-seconds a million events: replicas | 224, 229 | 232, 236 |
| The biller | 27, 28 | 29, 30 |
| The hosts | 271, 296 | 267, 289 |

The first pair shared its cores with builds and tests, and some landings took over 4 s. We think that this is why healthy hosts were passed, but did not keep its logs. CPU at so low a rate is mostly idle cost. The cutoff's run waits one more window before it ends, and the totals include that.

**We would keep the cutoff.** It bills nearly all money on time, where grants miss over a third, and no take waits. Grants alone prove a tenant complete while a host is away: 97% to 98% of rows were final within 5 s. Under the cutoff no row is proven until the last host returns.

## The checker

It was written from the cutoff's rules, and uses only the naive billing rules.

| Check | Covers |
| --- | --- |
| A cut's tallies, `passed` and `complete_through`, against the events that a reader saw | Every run, at the cutoff or not |
| A bill's `passed` and `complete_through`, against the cuts | Every window |
| The events of each row, by due time | Every tenant |
| The amounts of each row, by the rules on the events that were due | A sample of tenants |
| Rows and adjustments add up to what ran | Every tenant and line |

Amounts need whole histories, which do not fit for 360 million events. A uniform sample would miss three absent hosts among 15,000, so the sample begins with their tenants.

Totals are taken up to a time after the last event. Otherwise a later window's adjustments would mix late events, which must count, with later events that correct earlier windows, which must not.

**What it found.** A host that enrols after a window was cut can still land events of that window, and the cut cannot name it. A dropped host that returns during a stall does so. `complete_through` covers those events, so the rule was restated, and the checker excuses exactly them. A window that closes before a host's drop names the host as passed, and cannot list the drop.

**A wrong guess.** We took a run with a backlog for a test of the cutoff. But its clocks jump, and a cell passes nobody while its time is unproven. Such a run now begins with `cell accept-clocks`.
