# A slow store made grants move the events of healthy hosts

**How it showed.** With syncs of 2.5 s on every replica, 12 to 17% of the events of connected hosts with `--grants` landed later than their appends had said.

**Found by** a tester, a model. Release 0.2.0 has it too.

**Cause.** Events that waited on slow commits became a backlog on their hosts. The leader looked for a backlog before it looked at its own commits, so it blamed the host, and the frontier passed it.

**Fix and cost.** A backlog is put down to the store while a commit has waited 2 s, or the last took over 1 s. Meanwhile a host that returns with a real backlog holds other tenants too.

**What is left.** The leader does not remember why a backlog began, so the frontier may pass one that remains once commits are quick again. The tester's script, which has such an end, moved nothing in two runs. The tester also saw four events moved while the machine's own disk stalled, with the cause `not_arriving`; that was not looked into.

**Test.** `TestP10TheFrontierWaitsForABacklogThatASlowStoreHasCaused`.
