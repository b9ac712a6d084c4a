# Bug 2241: an agent's restart doubled the meters of a history with float uptimes

**Found by** a model that tested from outside.

**Showed.** On a machine that had been up for 200 days, 100 tokens were billed as 155.

**Cause.** The agent restarted between the fence and the history. It took that history for a resumed one, whose uptimes are exact.

**Fix.** A resumed history is allowed floats too, for uptimes over 26 days.

**What is left.** A daemon that itself cuts a shorter float down, and does not round it, can still be billed twice in that case.

**Tests.** `TestBug2241…` in `internal/agent/hosted`. One is expected to fail.

**How it ended.** [Changes have ids](../1300-changes-have-ids.md). An id counts once, whatever a history does to its uptime, and if it rounds the time by up to a second. `TestBug2241…` in `host` and `internal/agent/hosted` pass.

**Area.** trackers
