# The upgrade, seen from outside

## The problem

Levels let 0.3 and 0.4 run side by side, and their tests were written with them. So a checker that knows only the commands and the HTTP API recorded what clients sent and got, under TLS and load, while real processes failed. It then judged the record against these promises:

- P1 to P10, retries, stamps and holds, retention, membership, searches, exports and the archive.
- An event of level 2 is saved only after `cell upgrade`. A read that states no level is refused at exactly the first such event, and every reader is told the same level for an event.
- Billers on PostgreSQL and SQLite, and a new one afterwards, give the same rows across the upgrade.

Each run had two cells of four hosts, on four cores of a busy machine.

## The runs

No run lost, doubled or reordered an event, or billed a sandbox of known life wrongly.

| Scenario | Seed | Events | First verdict |
| --- | --- | --- | --- |
| No faults, with the checker of 0.3 | 8401 | 47,758 | Passed, but blind: it died on the new CloudEvents id, and found no manifest |
| Random faults, with the checker of 0.3 | 8402 | 211,962 | Failed rule 1 |
| Rolling upgrade | 8411 | | Abandoned, as the binary was missing |
| Rolling upgrade | 8411 | 198,881 | Failed rule 2 |
| Recovery from a survivor that missed `cell upgrade` | 8412 | 119,511 | Failed on `maybe_billed`, and then on the limit below |
| Rolling upgrade, with packed segments | 8413 | 183,262 | Passed |
| Wrong clocks and copied journals | 8414 | 139,346 | Failed rules 3 and 4 |
| Wrong clocks, on 0.3.0 | 8415 | | Failed rule 3 too |
| No faults; random faults | 8500, 8501 | 59,033; 190,412 | Passed, and all 61 faults planted in their records were caught |
| Declared losses; recovery from a survivor | 8503, 8504 | 60,234; 147,914 | Passed |
| Recovery from the archive | 8505 | 128,578 | Failed rule 5 |
| Rolling upgrade | 8506 | 229,340 | Passed, but a replica panicked once: bug 618 |
| Recovery from an archive that missed `cell upgrade` | 8509 | | Failed: the scenario's archivers kept 30 s of log, and the checker needs all of it. All 2,772 missing events were older. |
| The same, with archivers that keep 600 s | 8509 | 163,035 | Passed |

In a rolling upgrade, replicas went back and forth between the releases about 20 times amid kills, partitions, emptied disks and changes of membership. Then the leader was killed during `cell upgrade`, while one host was away and another stayed on 0.3.

## Five rules of the checker were wrong

Each contradicted the manual of 0.3. Each was replaced by a narrow one, which had a second, independent reading. The records of seeds 8411, 8412, 8414 and 8505 were then judged again, and passed. That of 8402 was not.

1. After `--grants` is turned off, a host keeps to its grants until it has been connected.
2. Just after a start, a hold can return the floor. Its event then has the true time in `reported_time`.
3. An event that is lifted after a small step back of the clock can be moved by the same append.
4. A take keeps a time that only the right clock has shown, even while the clock is slow.
5. A cell that is restored from its archive has only the archivers' `--retain` of log.

Only the first two have a planted fault.

## Scripted cases

These behaved as the manual says: old billers, archivers, `read` and `host adopt` at level 2; an old standby beside a new biller; a PostgreSQL backup of 0.3 restored after the upgrade, which gave the same rows again; an old replica on a disk that missed the upgrade; and `cell add` of an old replica racing with `cell upgrade`. The others showed bugs 615 to 617.

## What stays

- **A recovery across the upgrade changes some events' level.** A renew with only meters, after a stop, was billed at level 1 and landed again at level 2. Two billers then differed by 0.2 s for one tenant. The new life cannot know where the old log was raised.
- **A reader of 0.3 that runs after one of 0.4 leaves `NAME~unnamed` behind.** Letting it share the position would bring back bug 504 for every reader that states no level. `status` and `cell upgrade` name the position.
- **An agent of 0.3 on a new disk stalls if its host has landed events of level 2**, since it cannot read their ids. Its own status says so, but the cell only calls it `unreachable`. Nothing is lost, and upgrading the agent ends the stall.
