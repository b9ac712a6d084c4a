# Bug 2325: a limit on the rate that answered 503 shrank a webhook's batches to one row

**Found by** a model that tried other fixes from outside.

**Showed.** At two requests a second, 551 of 3,000 rows arrived in 70 s. Release 0.4.0 sent all in 20 s.

**Cause.** The fix of bug 2316 took every 502 and 503 for a timeout. Smaller batches needed more requests, which got more 503s.

**Fix.** A 502 or 503 counts as a timeout only if it took a second or more.

**Cost.** None. A limit that drops connections, or delays its 503, still looks like a timeout.

**Test.** `TestOnlyASlow502Or503MakesBatchesSmaller`.
