# A current biller was listed as up to 5 s behind

**How it showed.** `GET /v1/readers` said so after each window's end.

**Found by.** The promise check, by a model.

**Cause.** The biller told its cells how far it had closed only every 5 s.

**Fix and cost.** It also tells them within 50 ms of each close. That is one more small entry for each window. The tester's case still saw 26 ms, so the first second does not count.

**Tests.** `TestACellIsToldOfEachCloseAtOnce`, which fails without the fix, and `TestAReaderHasAMomentToTellOfAClose`.
