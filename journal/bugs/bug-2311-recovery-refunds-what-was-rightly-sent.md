# Bug 2311: recovering from a lost state refunded usage that Stripe rightly had

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** Bills and Stripe both had 5,100 tokens, and a difference of -5,000 was listed.

**Cause.** Settled rows, and rows before `from`, were left out of the bills' total and not out of Stripe's.

**Fix.** Rows before `from` are counted. Settled rows and events may or may not be in Stripe's total, so only what is due either way is a difference: see [entry 634](../634-what-was-settled-before-a-loss.md).

**What failed.** Counting settled rows as sent caused bug 2313.

**Cost.** A row before `from` that was never sent is listed as a difference.

**Tests.** `TestASentRowThatIsNowSettledOrBeforeFromMakesNoDifference`, `TestASentEventThatWasSettledMakesNoDifference`.
