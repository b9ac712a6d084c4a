# Bug 3642: an unconfirmed meter was lost in an upgrade

**Showed.** Two workers record equal meters with no id in one microsecond. Release 0.5.0 confirms the first, and the history keeps only the second. After the upgrade the second was taken for the first. Release 0.5.0 would have counted both.

**Cause.** The journal no longer compared the reading that 0.5.0 keeps beside such an id.

**Fix.** It does, with the same allowance for floats. Bug 3403 had rejected that as a replacement for matching each id once, but the two work together.

**Left.** [A journal that has rebuilt or recalled its ids](bug-3647-a-new-journal-loses-an-unconfirmed-meter.md) has no readings.

**Test.** `TestBug3642AnUnconfirmedMeterOfTheLastReleaseIsNotTakenForAnEqualOne`.
