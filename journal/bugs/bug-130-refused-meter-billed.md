# Bug 130: a refused meter was billed at the next start

**How it showed.** A meter of a sleeping sandbox was refused, and the daemon's next start saved it. Found by a tester.

**Cause.** A daemon keeps a change before it records it. The replay asked whether the journal listed the sandbox, not whether the history had it running at that point.

**Fix.** The history alone decides. The seeded test found two more ways in: a refusal before the first take, and a wrong clock by which the history was sorted so that the meter fell within a run. A meter after a stop is now no reason to sort if the journal has moved any of the sandbox's times.

**Cost.** An unsaved meter that an unordered history has after its stop is dropped if the journal has moved another of its changes by over 5 s.

**Tests.** "a meter that was refused" in `TestATrackerTakesUpAHistory`, and `TestATrackerBillsWhatRanThroughHardStarts`.
