# Bug 750: an unchecked sign of life was taken for a floor

**Showed.** Three fresh seeds of the simulation moved events that a right clock had stamped, by 0.4 to 4.8 s. In a package test the error is the whole outage, three hours. The test passes on release 0.3.0, so no release has this bug.

**Cause.** A lost boot is placed after the last sign of life, if a checked clock gave that sign. The journal took a sign of life with no spell for a checked one. But a new journal saves no spell for its first clock until it stamps an event. If that clock was fast, the next boot's right clock seemed slow, and its events were moved to as late as fits.

**Fix.** The sign of life counts only as far as a checked stretch of the wall clock reaches before that boot. With no such stretch, the floor alone counts, as in release 0.3.0.

**Tests.** `TestP9ASignOfLifeByAnUncheckedClockMovesNoLaterBoot` failed before the fix. `TestP9ALostBootIsPlacedAfterACheckedSignOfLife` fails if no sign of life counts.
