# Bug 5135: a paused pooler got too many connections

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** While PgBouncer was paused for 20 s, it counted up to 49 connections of one idle biller.

**Cause.** Each second a ping was given up and a probe was begun. A paused PgBouncer counts each client that has sent a query, even after it has gone.

**Fix.** One ping waits for up to a minute. At most two probes are under way, and the pool is smaller by those. A server that lets a probe in and then answers nothing is probed after pauses that double, up to 15 s. The other servers, and one that lets nobody in, are still probed each second.

**Tried.** Closing each abandoned connection within a second changed nothing: the count still rose by two a second.

**Cost.** If a stuck pooler's address moves to another machine, the biller may take 15 s to notice, and not 2.

**Test.** `TestBug5135APausedPoolerGetsFewConnections`.
