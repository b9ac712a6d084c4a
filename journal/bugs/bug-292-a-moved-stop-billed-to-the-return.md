# Bug 292: a stop that was moved down to a fast clock was billed up to the host's return

**Showed.** A host booted 600 s fast and was cut off. A reap was dated 90 s ahead of that clock, and a run of 2 s was billed as 21.

**Found by** a tester, and by the promise check.

**Cause and fix.** It is [bug 286](bug-286-a-time-ahead-of-a-fast-clock.md), found a second time: the shift started from the caller's time, and capped it at the end of the spell. Nothing more was changed. The tester's script now gives 2.0 s.

**Test.** `TestP9ATimeAheadOfAFastUncheckedClockIsBilledAtItsAppend`.
