# Bug 468: a fast clock's change just before the last sign of life and a quick reboot kept that clock's time

**Showed.** A host's clock stepped an hour ahead. A power cut took the journal's last writes, with a stop and two wakes from the 0.7 s before its last sign of life, and the host came back with a right clock before it could reach the cell. The stopped sandbox was renewed for an hour ahead: 15 s were billed as 124 by the time the bills were read. The two that had woken were billed through the outage.

**Found by** the promise check. A model traced it.

**Cause.** The fix of [bug 422](bug-422-a-change-just-before-a-quick-reboot.md) took any time within the skew before the boot as it was given, if that was after the last sign of life. A fast clock's always is. The fix of [bug 461](bug-461-a-fast-clocks-stop-before-a-quick-reboot.md) took the step off only if the result was not before the last sign of life, and these changes were.

**Fix.** The step is taken off if the result is at most `--max-skew` before the last sign of life. That covers the whole span that the fix of bug 422 takes, as the boot follows that sign.

**Cost.** If a clock that is just over the skew ahead is set right unseen in the moments before a quick reboot, a change after that can be dated early by the step.

**Test.** `TestAChangeByAFastClockJustBeforeTheLastSignOfLifeIsBilledFromItsTrueTime`.
