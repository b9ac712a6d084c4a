# Bug 5680: idle rates ended prepayment within a long window

**Area.** biller

**Found by** reading, beside a heap profile of `big-bill`. Its rates took about 220 MiB of the 370 that they may have, and an hour has three times its sandboxes.

**Showed.** In `BenchmarkLastSlice/hot-tenant`, run for 150 s with 100,000 sandboxes in 1,500 MiB, a slice of half a second went from 0.29 to 0.70 CPU-s after 75 s, and stayed there. No bill was wrong. It was not shown on separate processes.

**Cause.** A rate whose sandboxes had all stopped was dropped only at a window's start or at a save, and a standby makes no saves. Once such rates filled their share of the memory, no new sandbox was prepaid. Each slice then unpacked and charged all of those, and so did the last.

**Fix.** A stripe counts its idle rates, and drops them when they pass an eighth. The same slices then stayed at 0.25 to 0.30 CPU-s.

**Cost.** 0.4% of that run's CPU.

**Test.** `TestBug5680StoppedSandboxesLeaveTheirRatesMemory`.
