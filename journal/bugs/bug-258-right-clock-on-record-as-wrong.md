# Bug 258: a misled cell left a right clock on record as wrong

**Showed.** In seed 6318 of `TestP9`, a caller's time that was 6 s ahead was billed an hour early, when the host's clock and the cell's were right again.

**Found by** fresh seeds of the simulation.

**Cause.** Earlier, the host and the cell had agreed on a time that was an hour slow. By that, the journal judged the right clocks of two lost boots to be an hour fast. A wrong clock of an earlier boot is taken to have run on for `lateWithin`. The present clock had not shown the caller's time, so it went to one of those, and was shifted by its supposed error.

**Fix.** A clock is no longer taken to have run on if the verdict on it is refuted: the verdict puts it before a time that the journal had already seen pass, and its own readings lie between that time and the present. That is worked out from the stretches at each use, so no format changes. A time that the clock was seen to show is still shifted as that boot's stamps were, which keeps their durations.

**Limit.** If the cell's error is less than the time since the host last knew the time, nothing refutes the verdict. A boot that really was fast by that much, and a machine that was then down or paused as long, leave the same readings. That is the first of the errors under "A true time that no clock has kept" in docs/promises.md.

**Ruled out.** Giving a time to the present clock whenever that is nearer to it misdates a reading of a clock that really was fast, with no misled cell.

**Tests.** `TestP9ARightClockThatAMisledCellFoundWrongDatesNoLaterEvent`, and the seed passes. `TestP9AFastClockThatOutlivedItsAgentStillDatesAnEvent` guards the other side.
