# Bug 2311: recovering from a lost state refunded usage that Stripe rightly had

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** Bills and Stripe both had 5,100 tokens, and a difference of -5,000 was listed.

**Cause.** Settled rows, and rows before `from`, were left out of the bills' total and not out of Stripe's.

**Fix.** Both are counted, apart from a settled row's amounts that have no meter. **Open for a settled event:** it is still left out, since most were never sent. One that Stripe has is listed as a false difference, which a person must settle.

**Cost.** Such a row that was never sent is listed as a difference.

**Test.** `TestASentRowThatIsNowSettledOrBeforeFromMakesNoDifference`. `TestASentEventThatWasSettledMakesNoDifference` is expected to fail.
