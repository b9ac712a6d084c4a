# Bug 5134: a failed COPY poisoned a pooler's connection

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** Behind PgBouncer, the server refused a window's pages for a second, and then no window closed for 61 s.

**Cause.** The `COPY` had no `BEGIN`, so after the error the server reported itself idle. PgBouncer gave the connection to another client while half a message was owed on it.

**Fix.** The `COPY` is in a transaction, in the same round trip, and a connection on which it fails is closed.

**Cost.** A new connection after each failure.

**Test.** `TestBug5134APoolerDoesNotReuseASessionThatRefusedPages`.
