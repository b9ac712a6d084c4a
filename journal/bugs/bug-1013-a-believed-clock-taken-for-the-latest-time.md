# Bug 1013: a slightly slow clock was taken for the latest time

A wall clock that is slow by less than `--max-skew` is believed. Two rules used its reading as a time that nothing earlier could be after. Both seeds fail at commit fa90e907.

- In seed 34001136 of `TestP10`, a time was wrongly corrected by 6.4 s. The rule for marks saw only the 2.4 s up to the slow reading, and left no mark.
- In seed 34000439 of `TestP9`, damage took an id. The horizon of lost ids was lowered to the slow reading, so a retry from after that reading was saved as a new event.

Both now use the later of the reading and the time that the cell has checked.

Seed 34000350 of `TestBoots` was a gap in the checker. A suspended host slept through the end of its session, and an old message reached it as it woke, so the checker took it for connected. The checker already treated a frozen or paused host as cut off.

Tests: `TestP9ASlightlySlowClockDoesNotHideAWrongCorrection` and `TestP1ASlightlySlowClockDoesNotLowerTheHorizonOfLostIDs`.
