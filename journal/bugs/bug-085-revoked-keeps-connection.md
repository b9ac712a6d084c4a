# A revoked operator kept its connection

**How it showed.** A connection whose requests had an `Upgrade` header declared a host lost 10 s after its revocation. The review of release 0.2.0 found it.

**Cause.** Requests put a connection on the list that is reviewed, and one with that header took it off again, as if it had been a stream. A connection that had sent no request was not on the list either.

**Fix.** The socket is on the list from its handshake until it is closed, whatever HTTP does with it. Each review reads the files itself: it used to take a copy that could be a second old, which left no margin in two seconds.

**Cost.** A copy of the TLS configuration for each handshake.

**Test.** `TestARevokedClientLosesEveryConnection`.
