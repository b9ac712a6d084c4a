# Bug 5041: a new price made another product's trial cover paid time

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes, with a stand-in for Stripe.

**Showed.** A customer paid for tokens while trying another product. After a change of the tokens' price, 9,000 late tokens of 10,001 were dropped as free.

**Cause.** Another product's trial counted if no subscription had the meter at the time. That went by when the present price began.

**Fix.** It goes by when the subscription began. Stripe shows no earlier prices, so if the trial itself has the meter, the adjustment is listed as `earlier_trial`: the other subscription may have gained the meter only later.

**Test.** `TestBug5041ANewPriceMakesNoEarlierTimeFree`
