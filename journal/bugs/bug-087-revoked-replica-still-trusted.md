# Clients went on trusting a revoked replica

**How it showed.** An agent shipped to a revoked replica and took its word, `read --follow` took its events, and Python connected afresh. The review of release 0.2.0 found it.

**Cause.** Only listeners reviewed their connections. The Python client never read `crl.pem`.

**Fix.** One review covers the sockets of both directions, and also leaves a server whose CA has been dropped. It does not leave one whose certificate has expired by the client's clock, or a clock that jumped would cut a host off. Python checks the server's chain before each request and again after its reply.

**Cost.** A process with an open connection reads four small files a second, and parses them only if they have changed. Python walks the list's DER itself, in about 30 lines: OpenSSL's check needs an unexpired list from every authority, and the client has no dependencies. Before Python 3.13 the chain comes from a private attribute.

**Tests.** `TestAClientLeavesAServerThatItNoLongerTrusts` and `clients/python/test_revoked.py`.
