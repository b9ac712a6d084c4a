# Bug 2084: a slow `verify` found no usable checkpoint in a sound archive

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** With 0.7 s added to each open, beside an archiver with `--every 200ms`, it exited 1.

**Cause.** A checkpoint or stretch that was pruned after the listing counted as lost.

**Fix.** `contents.json` is read before and after the listing. If it has moved on past what is missing, the listing is made again. After three tries a restore fails by that name, and `verify` checks each file that is still there and notes that it could do no more.

**Cost.** One more request.

**Test.** `TestBug2084VerifyBlamesNothingWhileAnArchiverOvertakesIt`.
