# Bug 453: another journal's wrong clock outlasted later events

**Showed.** As [bug 432](bug-432-a-foreign-clock-moved-a-true-time.md), but the events after the clock was set right were reaps, had no id, or were stamped. 12.1 s were billed as 32.1.

**Found by** a tester, who was trying that fix. The fix of bug 403 caused both.

**Cause.** The root of both was that a clock was assumed to go on unless it was shown to have ended.

**Fix.** It is now the other way round. Any later event that does not show the clock ends it, and one that does takes it up again.

**Cost.** A clock that did go on, while only stamped events landed, is no longer corrected after the first of those. That is as before bug 403's fix, and is part of what is open there.

**Tried.** Never assuming that a clock under five minutes slow went on also mends this. It failed the case in which the wrong reading is the last thing that the original landed.

**Test.** `TestP9AnotherJournalsSlowClockMovesNoTimeThatItNeverShowed` has a case with stamps, which failed before the fix. The tester's script passes in its three forms.
