# Bug 261: the list lacks a sandbox whose take was damaged, and does not say so (open)

**Showed.** An adopt was saved, the agent was killed 13 ms later, and the record was damaged before it had landed. After the restart, `GET /v1/sandboxes` had neither the sandbox nor `incomplete`. The event's loss was reported and declared as usual.

**Found by** the promise check.

**Cause.** A start replays the events that follow the list's file. `history.replay` skips a record that it cannot read, and `sandboxes.load` sets `Incomplete` only for deleted segments. No duplicate was involved, so the fixes of 193 and 249 played no part.

**What remains.** No fix was tried. By reading, a damaged stop leaves its sandbox listed in the same way.

**Test.** `TestP9AListThatLacksADamagedTakeSaysSo`, marked as a known bug.
