# Bug 232: a stop just ahead of a slow clock still went before its own claim

**How it showed.** After the fix of [bug 189](bug-189-a-time-just-ahead-of-a-slow-clock.md), a stop that was dated 8 s ahead of a slow wall clock still had its run billed as 0: with its claim in the same append, after two claims, with an error under five minutes, and after a slow boot. Found by the promise check. It was never released.

**Cause.** That fix asked only the list of synced sandboxes, which forgot a take's time at a second take or a restart. It applied only to a known error of over five minutes.

**Fix.** `lifeorder.go` places such an event again as it is added, with what the append has done so far. The time must be nearer to the wall clock than to the present. The list keeps the earlier of two takes. Until a boot's time is known, the floor stands in for the present, and a stop that follows a take of that boot cannot be from before it.

**Limits.** After a restart, a sandbox that had been renewed since its take gave no evidence, which became [bug 262](bug-262-a-restart-forgets-a-renewed-claim.md). What bug 189 calls undecidable stays so. A late event that really came before a later take or stop of its sandbox, and is that near a slow wall clock, is moved to the present.

**Tests.** `TestP9AStopJustAheadOfASlowClockIsNotPlacedBeforeItsClaim` and `TestP9AStopJustAheadOfASlowBootsClockIsNotPlacedBeforeItsClaim`. `TestP9LateEventsJustAheadOfASlowClockKeepTheirTimes` guards the other side.
