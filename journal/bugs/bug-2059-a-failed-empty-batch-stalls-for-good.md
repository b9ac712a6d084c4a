# Bug 2059: a webhook that answers 500 to `[]` got nothing else

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** After a window whose only row was refused, only `[]` was ever sent.

**Cause.** That failure kept the page as it was, and the retry repeated the same test.

**Fix.** After three failures the test goes on to a repeated row. If that fails too, the page is read again with later rows.

**What failed.** At first the test was repeated at each try, and used up the only request that a rate limit allowed. The seeded test found that.

**Cost.** A few more requests.

**Test.** `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers`.
