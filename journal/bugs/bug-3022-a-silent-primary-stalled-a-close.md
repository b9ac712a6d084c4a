# Bug 3022: a silent primary stalled a close for a minute

**Found by** a model that froze PostgreSQL's primary just before a close, and promoted its standby.

**Shows.** The commit waited out its whole minute on a connection to the old primary, and nothing was logged.

**Cause.** A server that is frozen or cut off closes no connection, and the pool kept them all.

**Fix.** Each new connection asks when its server started. One that finds another primary closes all the earlier connections, and ends the attempts to make more. The biller pings the pool each second, and for each ping with no answer tries a new connection. A shorter limit on requests was rejected: an upgrade or a large commit rightly takes longer, and each of the pool's 22 connections would have cost that limit.

**Test.** `TestBug3022ASilentPrimaryIsLeftOnceAnotherIsPromoted`.
