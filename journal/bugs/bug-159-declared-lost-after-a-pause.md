# A running host was declared lost after the replicas were paused

**How it showed.** The request came during a pause of 2.5 s, and was taken before the host's queued messages.

**Found by.** A tester, which was a model.

**Cause.** The leader counted its own pause as the host's silence. Only a new term made it wait.

**Fix and cost.** Consensus tells intake of a tick that is half a second late, and it then waits as a new leader does, for about 4 s. That also covers the check for running sandboxes before a retirement.

Excusing the pause in each session was tried first. The simulation refused it, since silent hosts were then shown as healthy. Next intake looked for gaps between its own polls, which also come while it is listening, and that broke the shipper's tests.

**Tests.** `TestALeadersOwnPauseMakesNoHostLost`, and `TestALeaderTellsOfItsPauseBeforeItsNextTick`. Each fails without its half of the fix.
