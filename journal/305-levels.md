# A cell's level

**Problem.** Both earlier upgrades stopped every replica and refused old agents, so bills stood until the last host was done. Release 0.4 adds events that an old biller would misbill, and changes one rule for old events (bug 502). The biller keys that rule on the level, and exported ids depend on it too. So an event's level must be the same for every reader, wherever that reader starts.

## Where the level is written

| Option | Verdict |
| --- | --- |
| Only a control in one entry, and the ledger | A reader that starts later cannot know the level. The replica would have to remember the entry's index through retention, restores and recoveries. |
| A new version of every entry at level 2 | An agent of 0.3 reads its host's entries to compare journals and recall ids, so it would stop. Agents must be upgraded at leisure. |
| A field in every entry, and a new version only for the entry that raises the level | Chosen. It costs 3 bytes an entry at level 2, and none at level 1. Packing, archives and restores keep unknown fields already. |

An old replica reaches level 2 only through the raising entry or a checkpoint of version 4, and stops at either by version. It does not usually get that far, since its hellos are dropped. Every other message needs a hello first, so one check keeps it out.

A frame, a page of JSON and a joined run of packed entries each end before the raising entry. A page therefore has one level, and batches need no field. The joined run was the trap: it moves a segment's events into the segment's first entries.

## Old readers

A block of version 3 stops an old Go reader, but an old biller would apply the old rule to plain events that land at level 2. Refusing its registration would not stop it, and would let retention delete what it needs after its upgrade. So the registration is accepted, and the replica ends any stream that asks for no ids at the first entry of level 2. The biller of 0.3 always asks for that. Other old readers are given the raising entry at version 1, and read on to the first new block.

The first version refused every backup request with no level at level 2. An existing test of restores failed, though its cell had only plain events. Now only a stretch with a new block is refused.

## New and recovered cells

A new cell's first leader may not have heard its third replica, so deciding there would be a race. `cell init` already asks each replica for its id. The reply now has the replica's level, and the lowest goes into the cell's identity.

A recovered cell takes a level from a host's hello or from the bills, before it lands that host's events. Only a recovered cell does, so that one faulty host cannot shut out the replicas of a healthy cell. Events that are salvaged from behind damage land again at their own levels. `cell upgrade` waits for a recovery's confirmation, since hosts would keep the level of a recovery that is then given up.

One case stays inexact. If the survivor is older than the upgrade, nobody knows where in the lost log the level rose, and all that hosts send again lands at level 2. A level for each event would mend that, at a cost in every block.

## Evidence

`TestLevels` upgrades simulated cells amid faults. Of 1,500 seeds none failed; 304 recovered the cell, 45 regained a level, and 114 started an old replica at level 2. Nine planted bugs are caught by seed 243, and three more by the feed's seeded tests.

`internal/testing/e2e/upgradetest` upgrades real processes of 0.3.0 under TLS. These are its slowest closes with 333 agents and 50,000 events a second. All processes and the load shared four cores, which were 89% busy, and a disk with other work. Both runs billed every event once.

| Step | First run | Second run |
| --- | --- | --- |
| None, on 0.3.0 | 0.6 s | 1.2 s |
| Each replica | 1.6 s | 1.2 s |
| The archiver | 1.3 s | 0.6 s |
| The biller | 4.1 s | 1.3 s |
| `cell upgrade` | 0.7 s | 1.4 s |
| One agent | 3.3 s | 3.2 s |
| 34 agents at once | 8.4 s | 6.4 s |
| None, on 0.4 | 0.7 s | 1.0 s |
| Not part of an upgrade: a replica is killed and emptied, and copies the log as 0.3.0 | 3.6 s | 2.7 s |

The goal was 3 s, but for each process's own restart. An agent that starts holds its floor for 3 s so that retries keep their times, as it did in 0.3. In the second run the longest restart among the 34 took 4.6 s by itself.
