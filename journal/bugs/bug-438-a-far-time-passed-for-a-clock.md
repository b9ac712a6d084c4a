# Bug 438: a copy took one far-ahead time for a wrong clock

**Showed.** A caller's time was 90 s ahead, and was moved down. After a restore, the next such time was corrected as if a fast clock had given it. It got `clock_fault`, or an earlier time.

**Found by** a tester, with the promise check. The fix of [bug 403](bug-403-a-copy-never-saw-the-wrong-clock.md) caused it.

**Cause.** The recall took any difference between a landed event's first time and its true one for a clock's error.

**Fix.** An event that was only moved down shows no clock. It costs nothing.

**Test.** `TestP9ATimeThatWasOnlyMovedDownShowsNoClock` fails without the fix. The tester's script passes.
