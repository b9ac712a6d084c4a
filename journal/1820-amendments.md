# 1820: Voids and credits are amounts in one cell's ledger

## Problem

Support could not take back a wrong run or grant a credit. The only way was to back-date a stop through the host's own tracker, within a day, and that left no name or reason. A correction must count once when it is retried, and a standby, a restart or a new database must give the same rows under the same ids.

## Decision

An *amendment* is worked out once by `plimsoll adjust`, and committed to one cell as amounts by window and line. The cell makes it due at its clock, or later if any tenant's window may have closed by then. The biller adds it to that window's totals just before they are finished, where late usage already goes. So rows, `--adjustments`, `--as-used` and the deliveries needed no change, and no rule or checkpoint knows of it.

| Question | Options | Why |
| --- | --- | --- |
| How does a biller hear of one in time? | Ask the cell before each close; put it in the stream; a count in each entry; **a count in each frame** | Asking adds a round trip, and the leader, to every close. The stream would need it in every stand-in for entries, and a new database would still have to fetch the older ones. A replica's present count is never below that of the entries that it serves, and the record has its own due time, so knowing early does no harm. That costs nothing while there is none. |
| Which cell takes them? | The first that an operator uses; the first slot; **the one that has some, or else the first by name** | The first option has the command write to the database. The second was built, and a test failed half the time, since slots go by which cell answers first. |
| What if that cell is dropped, or recovered with no bills? | Refuse; **copy** | Each command first gives the cell the billed amendments that it lacks, as `cell recover --bills` does. A biller counts an id once across cells. A drop waits until the cell's amendments are billed. |
| How is a stale void found? | In the rules, by sandbox; when the bills are read; **at the commit, by tenant and window** | A late event can be billed after a void was worked out and before the biller knows of the void, so the rules cannot see it, and meters have no sandbox there. A check by readers would not reach the stream's markers or the alert. The price is that another sandbox's late event also lists the void. |
| How is it stored? | Protobuf fields; **its JSON, with three fields to search by** | One form serves the API, the ledger and the database. Equal consecutive windows are one change, so a steady month takes three. |

Previews leave amendments out. A preview can copy a window's totals while they are being finished, and would then count one twice.

## Costs

Three replicas, an agent and a biller on SQLite shared three cores of a busy machine and a tmpfs, with windows of 1 s. Each figure is one run, and the command's is the slowest of three. The totals were exact after each replica and the biller had been killed.

| Amendments so far | Median close, after its window's end | `plimsoll adjust` |
| --- | --- | --- |
| 0 | 0.26 s | 0.07 s |
| 1,000 credits | 0.26 s | 0.07 s |
| 10,000 | 0.28 s | 0.32 s |
| 30,000 | 0.28 s | 0.93 s |
| The limit of 64 MiB, mostly in 124 large ones | 0.26 s | 5.1 s |

While the cell took 600 to 1,300 a second, the slowest close took 0.46 s. Sending the stored JSON as it is took the command from 1.2 s to 0.93 s, and from 7.9 s to 5.1 s.

## What is left

The command and a starting biller read every amendment, from the cell and from the database. At the limit a restart closes its first window 4.7 s late, and the biller takes 820 MB for a moment. Nothing ever frees the 64 MiB, which 450 voids of a metered month would fill.

## Tests

`TestP7AmendmentsAreBilledOnceInTheWindowsInWhichTheyAreDue` adds random amendments to generated histories, shows each to two rival billers as late as a cell may, and compares every amount and listed void with the naive rules. The planted bugs are `amend:`. One of them, a missing check for repeated ids, was missed until two cells had the same amendments.
