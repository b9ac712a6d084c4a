# Bug 261: the list lacked a sandbox whose take was damaged, and did not say so

**Showed.** An adopt was saved, the agent was killed 13 ms later, and the record was damaged before it had landed. After the restart, `GET /v1/sandboxes` had neither the sandbox nor `incomplete`. The event's loss was reported and declared as usual. A damaged stop left its sandbox listed in the same way.

**Found by** the promise check.

**Cause.** A start replays the events that follow the list's file. `history.replay` skipped a record that it could not read, and a segment that was empty, and `sandboxes.load` set `Incomplete` only for the oldest segments' deletion.

**Fix.** The replay shows its gaps, and any that is not in events carried from an earlier epoch makes the list incomplete, for good.

**Cost.** The list says so though the damaged record may have held only renews. It keeps the sandboxes from before the gap, so one whose stop was damaged is still listed. Dropping them all, as after deleted segments, would lose every other sandbox's end at a reboot for the sake of one record.

**Tests.** `journal/listdamage_test.go`: a take and a stop, each flipped, deleted, emptied and refused.
