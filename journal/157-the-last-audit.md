# The last audit

Commit `327bd07` passed all of these, each run once, on a 32-core machine that was busy with other work.

| Runs of `audit run` | Seed |
| --- | --- |
| Each of the 24 scenarios, on SQLite, at rates of 10 to 400 | 40 |
| `storm` with two cells; `storm` and `forks` with `--grants --local-ids`; `recover --grants` | 40 |
| `storm`, and `daemons` and `upgrade` with two cells, on PostgreSQL | 40 |
| `recover` and its `-fork`, `-loss`, `-return` and `-wait`, with no bills | 41 |

They checked 410,569 saved events and 32,858 rows. After more changes to the biller and the clocks, `a65a2cf` passed `daemons`, `storm` with and without grants, `upgrade`, `absence` and `recover-loss` with seed 42. Built with `-race`, `3d9ee07` passed `return`, `recover-loss` and `storm` with grants, and reported no race.

| Of 5,349 sandboxes | Share |
| --- | --- |
| Held to the truth exactly | 15.2% |
| Held to it within their skew | 54.5% |
| Judged by the rules: not ended by their host | 10.6% |
| Claimed again after a contest | 7.4% |
| Not all landed | 5.0% |
| Did not renew in time | 2.6% |
| Billed otherwise by the release, or in two cells before the upgrade | 2.4% |
| Stamped late | 1.7% |
| Aborted within the skew, or died while a copy ran | 0.6% |

The shares are the generator's, which draws these cases far more often than a fleet would. `daemons` held 259 to the truth and all were right; with another seed the release billed 105 of 229 wrongly.

## Known faults

- **A name that was in two cells before an upgrade** may be billed in both until a lease ends, and `--explain` may differ from its rows. Format 2 does not say which takes had crossed. The biller lists nothing as unresolved. The docs stated the limit, and the audit excused those tenants. It has [since been mended](186-one-sandbox-in-two-cells.md).
- **An adopt that gives no size can take that of its own host's next claim**, if its host never stops it and the name is reused within a second. It was seen once in several thousand sandboxes, and needs a daemon that departs from docs/hosts.md. The audit does not excuse it, so `true bills` could rarely fail for it. It has [since been mended](208-the-next-lifes-claim.md).

## What one machine cannot show

No machine rebooted, no power was cut, and no clock was wrong by more than 100 ms. The only run on separate machines is older than all of this.

It was of `8c399f2`. It used seven machines, with one or two cores and TLS: three replicas, two machines of four agents, two billers on one SQLite file, and a watcher. All 58,615 events landed once, 96 windows closed, and no rule was broken. Its 140 s of faults overlapped:

- The leader and then the billers lost power halfway through an adoption, while all other hosts returned with a backlog over slow links.
- Seven power cuts in all dropped unsynced writes, two of them on all replicas at once.
- There were four partitions, one of them one-way; lost, repeated and reordered packets; and a paused replica.
- Clocks were stepped an hour forward and 30 s back on hosts, and ten minutes forward on a replica.
