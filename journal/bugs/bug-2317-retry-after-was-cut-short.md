# Bug 2317: a long `Retry-After` was cut short

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** `Retry-After: 900` was retried after 600 s.

**Cause.** A limit that the manual did not give.

**Fix.** The limit is a day, and the manual says so. A restart ends the wait.

**Cost.** A mistaken header holds up delivery for longer.

**Test.** `TestALongRetryAfterIsObeyed`.
