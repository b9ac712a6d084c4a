# Bug 344: after an unrecorded step back, a restart takes a new sandbox for ended (open in part)

**How it shows.** In seed 9600029 of `TestP10`, a host rebooted within a second, its clock stepped 4 s back to before the reboot, and its syncs failed. After a restart, a sandbox that had been claimed since the step was listed as ended by that reboot. A stop with no time would be dated there.

**Found by** fresh seeds of the simulation.

**Cause.** The mark's `Least` tells this boot's times from those before it. A step back lowers it, and events can be saved before a mark says so. A start then replays them by the old value.

**Fix.** A record's own time of saving is of its boot, so a replay takes nothing from then on for older. That mends the journal's stamps.

**What is open.** A caller's time or a hold that is before its record was saved. The seed still fails so. Allowing such a time `--max-skew` was tried, and made a late event from before the reboot outlive it in the same seed. The lowered value has to be synced before the events that follow it, which was not tried.

**Tests.** `TestP9AStampAfterAnUnmarkedStepBackIsNotEndedByTheRebootBefore` shows the fix, and `TestP9ADatedClaimAfterAnUnmarkedStepBackIsNotEndedByTheRebootBefore` what is open.
