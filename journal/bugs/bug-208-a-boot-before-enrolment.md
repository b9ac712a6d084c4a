# Bug 208: a wrong clock of a boot before enrolment was taken for right

**How it showed.** In seed 51000928 of `TestP1ToP8`, an event was billed an hour early. Found by the author of another fix, in new seeds. It was never released.

**Cause.** A journal with no epoch forgets what the wall clock showed in earlier boots, as nothing will date those. It left them in the file. Its first restart after enrolling read them back, and took a clock with no spell for right.

**Fix.** It deletes the file when it forgets them. It cost nothing.

**Test.** `TestP9AClockFromABootBeforeEnrolmentIsNotTakenForRight`.
