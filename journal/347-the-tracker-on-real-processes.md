# The tracker on real processes

The tracker, the journal and the rules each had seeded tests. Nothing had yet compared bills with what ran across the agent's requests, the Python client and real faults. This check was written from the manual.

## The check

Two cells ran under TLS with windows of 2 s, and three billers: SQLite whole and by tenant, and PostgreSQL. Two hosts each had a raw HTTP client, the Python `Tracker` and `host.Track`. Each of 300 names had a tenant of its own, so every window's bill, once adjusted, could be compared with one sandbox's life to the microsecond.

Changes came late, twice and out of order, and sandboxes moved between hosts and cells. Daemons were killed, paused and overlapped, and started with whole, least or no histories. Agents were killed, paused, cut off, filled, rebooted, restored from copies and given stepped clocks. Leaders and billers were killed.

## The runs

| Seed | Faults | Changes | Result |
| --- | --- | --- | --- |
| 1 | Kills, pauses | | No verdict. An agent ended with nothing in its log. Its exit status was not kept, and it did not happen again. |
| 2 | Kills, overlaps, cuts, full journals | 4,254 | Two wrong bills and false conflicts: bugs 635 to 637 |
| 3 | Kills, reboots | 4,282 | Bug 637 |
| 4, 5 | Restored copies | | No verdict. The check did not yet adopt the original or declare it lost, and the cell stalled by name. |
| 6 | Kills, clocks | 4,730 | No wrong bill. Three stopped sandboxes stayed listed after a step. |
| 7 | All but reboots, copies and clocks | 6,091 | Two wrong bills: bug 641 |
| 8 | Kills, restored copies | 5,114 | The rest of bug 637, and a disordered history from the check's own client |
| 9 | All | 7,444 | Three wrong bills: bug 645. Refused resizes: bug 644. After the fixes, no wrong bill. |
| 10 | All but clocks | 7,774 | Bug 644 |
| 11 | All | 8,264 | One wrong bill: bug 647. A refused resize: bug 648. After the fixes, no wrong bill. |
| 12, 14 | All | 14,031 | Passed |
| 13 | All | 7,793 | No wrong bill. Refused resizes: bug 649, and the takeover below. After that fix, one wrong bill: the rest of bug 647. It was not run a third time. |

In every run with a verdict, the three billers agreed on rows, adjustments and unresolved entries, and `--explain` added up. No fault was found in the biller.

Directed cases found bugs 638, 640, 642, 643 and 646, and reading found 639. 128 bad requests were refused with nothing saved and nobody fenced. 100,000 sandboxes were billed exactly across an agent's kill and a takeover, and the agent's peak was 57 MiB.

## What the check came to accept

| It first reported | Why that is now accepted |
| --- | --- |
| The refusal of an old resize that is given again | The first one stands. The manual now says so. |
| The meters of a refused resize, on a sandbox that a history left out or `Alive` wrongly denied | The daemon was told. |
| A stopped sandbox that stays listed after a clock step | Its bill is right, and is still judged. |
| Refused resizes on a restored journal whose history left their sandbox out | The manual now asks for the whole history there. The bill is still judged. |

## What stayed wrong

[Entry 364](364-bare-times-under-a-stepped-clock.md) follows up the first three.

- A step of 30 s shows some times twice. If changes have no uptime, the windows near it are not judged, as the manual promises nothing. In two runs, the tenants' errors in those windows came to 36% and 40% of the windows' time. The largest were undercharges, of up to 14 s. Part of that is time which other limits make free.
- Within `--max-late` of a wrong clock, a change that the old daemon saves after the new one has read its history can still be passed over. The manual says to read the history afterwards.
- A late resize that is dated before the last renew is still refused once a tracker has assumed its sandbox's end. The daemon is told, and a history that has the resize mends the bill.
- A yes that is dated before its sandbox's take is charged a lease. The client has then broken its rule to leave out sandboxes that have changed.

A disk that is really full, a suspension and a live clone were not tried.

## Where the manual misled

It said that `Alive` can stand in for any history, that a change may be given again with no refusal, and that a client which queues its changes loses no stop to `--max-late`. It did not say when to read the history in a takeover, or that a daemon of release 0.3 cannot be fenced. All of that is mended.
