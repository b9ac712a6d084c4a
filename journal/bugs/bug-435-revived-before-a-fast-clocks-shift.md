# Bug 435: a restart before a fast clock's shift revived a sandbox that a reboot had ended

**Showed.** A host rebooted with a fast clock, and saved a late event from before the reboot. Its sandbox was listed as ended. The clock's error was then stored, but a failed sync kept the events from being shifted. After a restart the sandbox was listed as running.

**Found by** the simulation with a damaged survivor, in seed 8150836 at commit 46361138, which a model traced.

**Cause.** The start replays events to rebuild the list. Once a fast clock's error was stored, it compared their times with the true time of the reboot, though they might still be by that clock.

**Fix.** Until the spell is done, a record with no event that has been taken back is judged by its own clock, as it was at first.

**Cost.** A start looks once more at the times of the records that it replays from an unchecked clock.

**Tried.** A record's time of saving shows whether it has been shifted only if the clock's error is longer than the spell. Putting the reboot's true time on the fast clock ended a sandbox that the list had had as running, which seed 91 showed. So the spell's own record of the reboot is used.

**Test.** `TestP9ASandboxStaysEndedThroughARestartBeforeAFastClocksShift` failed before the fix.
