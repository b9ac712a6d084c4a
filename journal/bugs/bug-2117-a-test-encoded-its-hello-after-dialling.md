# Bug 2117: a test encoded a large hello after it had dialled

**Found by** CI.

**Showed.** `TestP1AJournalWithManyRunsIsWelcomed` failed with "broken pipe" under the race detector. With 30 copies on one core, it failed 30 times of 30.

**Cause.** The test was wrong. A replica closes a connection that sends nothing for 5 s. The test dialled first and then encoded 100,000 runs, which takes that long under the detector on a busy machine. An agent that met the same would dial again.

**Fix.** The test encodes first. Its input and its assertion are unchanged. The fix costs nothing.
