# Bug 5105: a return's adjustments outgrew the memory

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** At the cutoff, 100,000 tenants returned after 90 windows. With `--memory 1638MiB` the biller took up to 3,914 MiB. Under a limit it was killed at that window after every start.

**Cause.** A finished bill held every adjustment in memory, twice, and the commit planned them all at once.

**Fix.** See [journal 2121](../2121-adjustments-wait-on-tapes.md). The same return now peaks at 1,327 MiB.

**Test.** `TestBug5105AWindowsAdjustmentsNeedNotFitInMemory`.
