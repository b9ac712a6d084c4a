# Bug 5010: a restored database at the cutoff drops billed events in silence

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** Late events were billed, and then destroyed with their host and most replicas. A restored database went on with 1 unit of 101, and listed nothing.

**Cause.** The check for written-off events looked only at the closing window's manifest, and a cut takes its place.

**Fix.** Each window is also checked when it is proven. Bug 5011's refusal usually comes first.

**Test.** `TestBug5010AWindowThatIsProvenWithoutBilledEventsStopsADatabaseThatNeverHadThem`.
