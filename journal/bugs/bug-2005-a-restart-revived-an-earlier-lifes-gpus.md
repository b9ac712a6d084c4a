# Bug 2005: a restart revived an earlier life's GPUs

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A name was reused without GPUs, slept and woke. After the agent restarted, 25 GPU-seconds were billed as 117.

**Cause.** For a sleeper, the clients kept the last change that gave sizes, even one from before a later start.

**Fix.** A wake no longer takes sizes from a history; see [bug 2003](bug-2003-a-returning-sandbox-got-its-old-gpus.md). The clients keep only the dimensions, for meters, and nothing from before the last start.

**Cost.** None.

**Tests.** One in each client's tests of its outbox.

**Area.** trackers
