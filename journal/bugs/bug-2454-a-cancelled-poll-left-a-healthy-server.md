# Bug 2454: a cancelled long poll left a healthy server for a frozen one

**Found by** a model that tested the fix of bug 2450. No release had it.

**Showed.** With the standby paused, a caller cancelled a poll of the healthy leader. Its next call took 30 s.

**Cause.** Every try that its caller ended counted against the server, even one that had asked the server to wait.

**Fix.** After a cancelled poll, the client asks the same server for one row with no wait, in the background. It moves on only if that fails or takes a second. Not counting polls at all would have brought bug 2450 back for them.

**Cost.** One small request for each cancelled poll. A frozen server can keep a Node process alive for that second.

**Tests.** `TestAPollThatItsCallerEndsLeavesOnlyAFrozenBiller`, and failover.test.ts.
