# Bug 258: a misled cell leaves a right clock on record as wrong (open)

**Shows.** In seed 6318 of `TestP9`, a caller's time that is 6 s ahead is billed an hour early, when the host's clock and the cell's are right again.

**Found by** fresh seeds of the simulation.

**Cause.** Earlier, the host and the cell had agreed on a time that was an hour slow. By that, the journal judged the right clocks of two lost boots to be an hour fast, and it never judges a clock again. A wrong clock of an earlier boot is taken to have run on for `lateWithin`. The present clock had not shown the caller's time, so it went to one of those, and was shifted by its supposed error.

**Why it is open.** No fix was tried. One would have to take back what was concluded from a time that later proves wrong, across boots.

**Test.** `TestP9ARightClockThatAMisledCellFoundWrongDatesNoLaterEvent`. Without the misled cell, the event is billed rightly. The simulation has no excuse for this, so a seed can fail on it.
