# Bug 2203: an append outlasted its timeout

**Found by.** A model that tested the clients from outside.

**Showed.** With 100 appends waiting for a paused agent, one with a timeout of 1 s took 30 s.

**Cause.** Node reports no error for a destroyed request until the pool has given it a socket.

**Fix.** The timer and the signal end the call themselves.

**Cost.** None.

**Tests.** `bug 2203` in units.test.ts.

**Area.** trackers
