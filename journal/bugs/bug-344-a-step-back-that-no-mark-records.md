# Bug 344: after an unrecorded step back, a restart takes a new sandbox for ended

**How it shows.** In seed 9600029 of `TestP10`, a host rebooted within a second, its clock stepped 4 s back to before the reboot, and its syncs failed. After a restart, a sandbox that had been claimed since the step was listed as ended by that reboot. A stop with no time would be dated there.

**Found by** fresh seeds of the simulation.

**Cause.** The mark's `Least` tells this boot's times from those before it. A step back lowers it, and events can be saved before a mark says so. A start then replays them by the old value.

**First fix.** A record's own time of saving is of its boot, so a replay takes nothing from then on for older. That mended the journal's stamps, and not a caller's time or a hold that is before its record was saved. Allowing such a time `--max-skew` was tried, and made a late event from before the reboot outlive it in the same seed.

**Fix.** Each change of `Least` after a reboot is synced with the spells before the next commit (`unlisted.go`). A step back also records the value that the events before it had, since a start had replayed those by the lowered one.

**Cost.** At most one more write of the spells for each boot, and one for each such step. They have a new JSON field, so their version stays.

**Tests.** `TestP9AStampAfterAnUnmarkedStepBackIsNotEndedByTheRebootBefore`, `TestP9ADatedClaimAfterAnUnmarkedStepBackIsNotEndedByTheRebootBefore` and `TestP9AStartTellsTheTimesBeforeAStepBackFromThoseAfterIt`.
