# Bug 6130: a long pause of PgBouncer fills it with clients that have gone

**Open.**

**Area.** biller

**Found by** a model that ran the case of [bug 5135](bug-5135-a-paused-pooler-got-too-many-connections.md) again, on real processes.

**Showed.** A paused PgBouncer counted 22 to 26 clients of one idle biller after 20 s, and 93 after 100 s. Its default `max_client_conn` is 100. After 20 s only 10 of the sockets were open.

**Cause.** A paused PgBouncer counts each client that has sent a query, even after it has gone. The fix of 5135 slowed only the pings and probes. The roster's three loops in package `vigil` each give up a request after 5 s and connect again, and other requests do so less often.

**Fix.** None tried. Those loops must get past a dead connection before a standby takes over, so they cannot simply wait longer. The pool could hold back new connections while a server lets them in and answers nothing, as the probes do.

**Test.** `TestBug6130ALongPauseOfAPoolerGetsItFewClients`, which is expected to fail.
