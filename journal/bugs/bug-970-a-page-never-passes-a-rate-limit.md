# Bug 970: a page never passed a webhook's rate limit

Never released.

**Symptom.** With an endpoint that took three requests and then answered 429, a page of 3,000 rows was still unfinished after 30 tries, though the endpoint had taken 11,700 events.

**Cause.** A page is many requests, and any failure sent them all again from the first.

**Fix.** Until the page is committed, the receiver remembers which requests were taken or refused, and skips those. One lane's failure no longer cancels the others, and the pause does not grow while a page makes progress.

**Test.** `TestAPageGetsThroughAnEndpointThatTakesOnlyAFewRequestsAtATime`.
