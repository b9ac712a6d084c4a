# Bug 700: a stream that began like an interrupted one was held back, and lost at a signal

**Showed.** A program began each run with one event that had a fixed id. Its first run was stopped after 101 events. The second sent 20 new events, which `append --stream` held until it could compare 101 of them. SIGTERM then dropped all 20.

**Fix.** The record of a run has a four-byte hash of each of its first 65,536 events, so the first event that differs ends the wait. A time limit was rejected, since it would double a slow replay. A stream that repeats more events than that and then differs is still held.

**Test.** `TestAStreamIsHeldOnlyUntilItDiffersFromAnInterruptedOne`.
