# Bug 189: a stop just ahead of a slow wall clock was placed before its own claim

**How it showed.** A host's wall clock was 600 s slow, and a caller gave a time 8 s ahead of it. The event was billed 592 s early, where release 0.2.0 billed it at the present. Found by the promise check. It was never released.

**Cause.** The slow clock had not shown that time, and the right one had, so since the fix of bug 11 it is taken for true. Release 0.2.0 billed every time below the floor at the present while the wall clock was wrong, so it overbilled an event that really was 592 s late by as much.

**Fix.** The sandbox's life decides where it can. A time that is before the take or stop that its event follows from goes by the wall clock, if it is near that. The first fix left cases out: see [bug 232](bug-232-a-stop-before-its-claim.md).

**What cannot be decided.** A first claim, or any event of a sandbox that has not changed state since that time, is the same input in two true histories: it happened 592 s ago and is late, or it is happening now and its caller dates it in its own future. Only the first caller has given a time that a clock showed, so it is believed.

**Test.** `TestP9ATimeJustAheadOfASlowClockGoesByItsSandboxsLife` has both sides.
