# Bug 448: a far-ahead time that was moved down and up again passed for a wrong clock

**Showed.** A cut-off host saved a renew that was 90 s ahead. It was moved down, and later up to a grant. After a restore, the next such time got `clock_fault`.

**Found by** a tester, who was trying the fix of [bug 438](bug-438-a-far-time-passed-for-a-clock.md). The fix of bug 403 caused both.

**Cause.** A move up puts the first time in a label, and clears `clock_fault`. The event then looks the same whether a fast clock was corrected or the time was only too far ahead.

**Fix.** A fast clock is learnt only from an event that has `clock_fault`.

**Cost.** A fast clock whose landed events were all moved up is not learnt. That is part of what is open of bug 403.

**Test.** `TestP9ATimeThatWasOnlyMovedDownShowsNoClock` has this case, which failed before the fix. The tester's script passes.
