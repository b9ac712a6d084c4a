# Bug 3401: renews that waited for the agent were marked as guessed

**Found by** a Python daemon that dated every change with `now()`, and whose agent was away for 9 s.

**Cause.** A time with no uptime is marked if it falls in an absence of the agent. A client's answers had no uptime.

**Fix.** An `alive` request may have an `uptime`, and both clients give it.

**Tests.** `TestBug3401AnAnswerKeepsItsUptime`, and the tests of that number in both clients.
