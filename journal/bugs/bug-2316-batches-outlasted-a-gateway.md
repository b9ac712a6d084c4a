# Bug 2316: batches that outlasted a gateway's timeout never arrived

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** None of 3,000 rows arrived.

**Cause.** A batch that failed was always repeated whole.

**Fix.** After a batch's second timeout, larger batches than two thirds of it are halved. Each success raises that limit by under 1%. A timeout is no reply on an open connection, or 408, 502, 503, 504 or 524 with no `Retry-After`.

**Cost.** An outage looks the same, so a few hundred small requests may follow one.

**Test.** `TestBatchesThatOutlastAGatewayGetSmaller`.
