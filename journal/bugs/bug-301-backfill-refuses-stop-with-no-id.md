# Bug 301: a backfill refused an old stop that had no id

**Showed.** A reap that was two days old got a 400, though a backfill takes a stop with no values at any age.

**Found by** a tester.

**Cause.** The check of an event with no id came before that exception.

**Fix.** It makes the exception too, at no cost.

**Test.** `TestABackfillTakesAnOldStopThatHasNoID`.
