# Bug 2061: delivery used a dead HTTP/2 connection for ever

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** 13 requests timed out, with no new connection.

**Cause.** A timeout ends only its stream.

**Fix.** Package `redial` replaces the pool of connections after a failed request, for webhooks and Stripe.

**Cost.** New handshakes at most every 2 s while requests fail.

**Test.** `TestOnlyAFailureLeadsToANewConnection`.
