# Bug 2306: a Stripe state that is lost with its witness can charge twice

**Found by** the model that fixed bug 2055.

**Showed.** With a new `prefix`, 5 tokens were invoiced as 10. Under an unchanged mapping, seeded stories resent usage and credits that cancel within a minute. A copy from the middle of a recovery can send a difference again, if that is negative or Stripe's total still lags.

**Cause.** Only Stripe is left to show the loss, and it shows a repeat only under the same identifier, or in a total for the same customer and meter.

**Fix.** **Open.** A machine that is restored with its state, its mapping and its SQLite database looks like one that was switched off. PostgreSQL on another machine avoids that.

**Cost.** None.

**Test.** `TestAStateLostWithItsWitnessChargesNothingTwiceUnderAChangedMapping` is expected to fail.
