# Bug 2064: under a rate limit, one bad row blocked every tenant

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** The replies were 500, 429, 500, 429 without end.

**Cause.** Blaming a row for a 500 takes three requests, and a 429 forgot them.

**Fix.** Each step is remembered, for new pages and kept rows separately.

**Cost.** None.

**Test.** `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers`.
