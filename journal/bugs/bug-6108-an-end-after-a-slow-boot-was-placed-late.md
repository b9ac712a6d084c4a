# Bug 6108: an end after a slow boot is placed 0.4 s late

**Open.**

**Area.** trackers

**Found by** a model-run pass of the tracker's seeded fleet over 4,000 seeds. Only seed 1499 failed, both before and after the fixes of bugs 5321 and 5920 to 5972.

**Showed.** A host booted with a clock that was 35 s slow, and the clock was put right a second later. A sandbox ended 6 s after that, and its tracker heard so 0.4 s late. The reap is placed 0.38 s after the end, and nothing is listed.

**Cause.** Not traced. No real process has shown it.

**Test.** `TestBug6108…` is expected to fail.
