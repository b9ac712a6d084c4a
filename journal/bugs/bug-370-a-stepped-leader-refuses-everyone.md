# Bug 370: under TLS, a leader whose clock had stepped back refused every new connection

**Showed.** Only the leader's wall clock went back three days. It kept the lead on its open connections, and an agent that restarted could not get in. No window closed.

**Found by** a tester, a model.

**Cause.** The server checked its clients' dates by the wall clock.

**Fix, cost and tests.** Those of [bug 362](bug-362-a-stepped-host-refuses-the-replicas.md). The tester's script passes.

**Area.** access
