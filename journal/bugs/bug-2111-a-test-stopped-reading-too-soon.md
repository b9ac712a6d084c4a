# Bug 2111: a test stopped reading before its last events' time

**Found by** a model that ran CI on release 0.4.0.

**Showed.** The TypeScript test "200 callers' events" missed a few events in 7 of 60 runs on busy cores. All were billed.

**Cause.** The test was wrong. It read until the watermark passed the wall clock. But it had just restarted the agent, which moves events up to its saved floor, and that can be ahead of the clock.

**Fix.** It reads until the watermark passes the latest time that the agent confirmed, which is what the watermark promises. The fix costs nothing.

**Test.** `TestTheTypeScriptClient`.
