# Bug 145: a caller's time was taken for an old clock's

**Showed.** In seed 45 of `TestP10`, an event that happened at 9 s landed at 2 s. Its caller's time was 4.96 s ahead of a sound clock, which had been 25 s fast some seconds before.

**Found by** the author of the fix for bug 21, whose change gave that seed another course. It was never released.

**Cause.** The journal keeps the offset that a stretch of the wall clock began with, and lets it drift by 100 ms. By that offset the time was more than `--max-skew` ahead, so it was matched to the fast clock, and shifted by 25 s.

**Fix.** The present stretch reaches to what the clock shows now. It cost nothing.

**Tried.** Adding 100 ms to every stretch's margin failed three seeds, as more times then matched the fast clock.

**Test.** `TestP9ATimeWithinTheSkewOfThePresentClockIsNotTakenForAnEarlierOnes`.
