# Bug 2204: a test of `now` failed on a busy machine

**Found by.** A run of the tests.

**Showed.** TypeScript's `now()` gave the millisecond after that of a test's frozen clock, once.

**Cause.** It reads the clocks again after a pause, and each discarded reading used up a microsecond.

**Fix.** Only the reading that is returned is made to differ from the last.

**Cost.** None.

**Tests.** The test itself, which is unchanged.

**Area.** trackers
