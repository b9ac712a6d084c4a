# Bug 2062: retries stayed on an old address that answered 503

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** The webhook's new address got no request in 480 s.

**Cause.** Retries kept the old connection from idling out.

**Fix.** Package `redial` replaces the pool of connections after a failed request, for webhooks and Stripe.

**Cost.** As for bug 2061.

**Test.** `TestOnlyAFailureLeadsToANewConnection`.
