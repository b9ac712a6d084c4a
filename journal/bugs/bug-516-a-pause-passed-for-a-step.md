# Bug 516: a pause between the two clocks passed for a step

**Showed.** An agent was stopped for 2 s between reading the boot-time clock and reading the wall clock. No clock stepped, yet held events were moved, and 2.2 s was billed as 3.7.

**Cause.** `clock.System.Now` read one clock and then the other. The pause looked like a step forward, and the next reading like a step back.

**Options.** Reading again after a delay of over a millisecond ends the long pauses. It leaves the short ones: when two goroutines interleave their readings, one has the later boot time and the earlier wall time, which the journal also takes for a step back.

**Fix.** The boot-time clock is read between two readings of the wall clock, and again if those are over a millisecond apart. The process keeps one estimate of the difference between the clocks, and changes it only when a reading excludes it. So all readings between two real steps have the same offset. Every program reads its clocks there.

**Test.** `TestAPauseBetweenTheTwoClocksIsNoStep`, which fails with either half of the fix taken out.
