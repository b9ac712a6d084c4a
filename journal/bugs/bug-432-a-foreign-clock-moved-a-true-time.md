# Bug 432: after a restore, a true time was shifted by a wrong clock that never showed it

**Showed.** A wall clock was 20 s slow for one second, and then right for 15 s. The host got a new journal, which was sent a late reap with a true time from before the fault. 12.1 s were billed as 32.1.

**Found by** a tester, who was trying the fix of [bug 403](bug-403-a-copy-never-saw-the-wrong-clock.md). That fix caused it.

**Cause.** A clock that was learnt from the cell's log was taken to have gone on for five minutes after its last landed reading, though later events showed that it had not.

**Fix.** It ends at the next landed event whose caller had another clock. [Bug 453](bug-453-a-foreign-clock-outlasted-later-events.md) widened that to any event.

**Cost.** One more field in the file `recalled`.

**Limit.** Between the clock's last landed reading and that event, or for five minutes if there is none, only the other journal knew which clock ran. A true time that the wrong one would then have shown is taken for its reading. That is under "What is not promised".

**Test.** `TestP9AnotherJournalsSlowClockMovesNoTimeThatItNeverShowed` failed before the fix. The tester's script passes in both forms.
