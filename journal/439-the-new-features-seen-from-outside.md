# The new features, seen from outside

## The problem

Drops, lines, the standby, spares, lazy shipping and volumes had only the tests that were written with them. So [the black-box checker](345-the-upgrade-seen-from-outside.md) was extended, from the manual alone. It records what clients send and get while real processes fail under load, and then judges the record.

## The promises

| Feature | The record must show |
| --- | --- |
| `--ack landed` | A confirmed event has landed by the next query, with the place and time that its append gave. A retry lands once, even from a new disk. |
| Drops | Only a silent host with `--ack landed` is dropped, after 5 to 6.5 s, or later after a failover. Exactly the windows from its bound to the drop list it, in manifests and bills. |
| Lines | They add up to their rows and adjustments, never change, and are the same in SQL and for every biller. Once adjusted, each line of each window is exactly what ran. So is `--explain`. |
| Standby | A sealed window closes within 4 s while the closing biller is killed, frozen or cut off, even within a commit. |
| Spares | Swaps in and back need no operator, amid failovers, reboots of every replica, and one old or empty disk. |
| Lazy shipping | With 204 hosts, a healthy host's events land within 2.5 s. |
| Volumes | Reads, searches, exports and the archive equal the log, while one replica's files are damaged. |

## The runs

Eight new scenarios and the ten earlier ones ran with seeds from 88200, on a busy machine. No run lost, doubled or reordered an event, or billed a line wrongly. The slowest close by a standby took 1.7 s. The checker caught all of 100 faults that were planted in the records. Three of those had first found no event to change, and were mended.

The runs showed [bug 880](bugs/bug-880-a-journal-took-its-own-landings-for-anothers.md), and four things that the manual left out or misstated:

- Each new leader starts counting a host's silence again. Across three failovers, a destroyed host held the watermark for 20 s.
- A voter gets its vote back after a twelfth of `--swap-after`, and not always after 5 s.
- A backup of a disk that has since been replaced counts as an empty disk. If one voter of three has such a backup when all reboot, the cell needs `cell vouch`, even with a spare. `status` says so.
- SQL doubles a backslash in a dimension's text, as in a name.

## Rules of the checker that failed, and were wrong

These replacements have had no second reading.

| It refused | It now requires |
| --- | --- |
| That stall for `cell vouch` | `status` names the disk and the command, and the cell serves after it. |
| A drop long after its host was destroyed | The time limit runs on for a destroyed epoch. |
| A host that retires its own epoch | At most one for each change of `--ack`, or each new disk of a disposable host |
| A row of level 1 that is printed with `sizes_us` after `cell upgrade` | That field is empty. |
| A member that `cell add` was adding while `cell upgrade` ran | Members are compared up to the earliest start of a later command. |
| A future time that was moved down, and after a drop moved up | `reported_time` is that of the append, and `plimsoll.first_time` has the original. |

## A second reading of the rule for guessed times

The checker lets a misplaced time pass if it is marked `guessed` and listed on every bill. That was looser than it had to be in three ways. Now a marked time must be where one of its host's clocks puts it, every marked event must be listed, and a mark needs an earlier wrong clock or another journal in any epoch. The last of these found bug 880.

In one run, 1,696 of 1,704 times from a slow clock were marked, so the exception is wide there. But a mark excuses no tenant's total, which must still be right to a second.

## Not checked

A reboot here loses no unsynced write. The pace was 150 ms, and not a second. `--retire-on-exit=force`, `tally --history`, and `cell recover` with disposable hosts or spares did not run. The checker is not in the repository, since its Python has no type annotations.
