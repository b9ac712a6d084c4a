# Bug 2047: the biller passed `--memory` with no warning

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** It took 132 MiB under `--memory 96MiB`, and logged nothing.

**Cause.** The warning went by the heap's limit, which leaves out the code, SQLite's caches and the overshoot.

**Fix.** It also goes by the process's resident memory.

**Cost.** None.

**Test.** `TestBug2047MemoryOutsideTheHeapCountsForTheWarning`.
