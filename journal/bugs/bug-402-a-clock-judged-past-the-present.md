# Bug 402: a fast cell left a right clock on record as slow

**Showed.** In seed 971206 of `TestP1WithADamagedSurvivor`, a caller's time that was 8 s ahead of a right clock was billed an hour late.

**Found by** fresh seeds of the simulation. A model traced it.

**Cause.** A host and its cell had both been an hour fast, so the host's corrected wall clock went on record as an hour slow, and its floor stayed an hour ahead. After a reboot to the right time, the caller's time was taken for a late reading of that clock. Adding the hour put it in the future, so it went to the floor. The fixes of [258](bug-258-right-clock-on-record-as-wrong.md) and [390](bug-390-a-misjudged-first-clock.md) refute only a verdict that is too early.

**Fix.** A verdict that puts a clock's last reading after the present is refuted too. As for those, the clock then counts only for the times that the journal saw it show, and such a time still takes the verdict's error.

**Test.** `TestP9ARightClockThatWasJudgedPastThePresentDatesNoLaterTime`, which fails without the fix, and the seed passes.
