# Bug 2322: a settled event that Stripe had was forgotten

**Found by** the model that fixed bug 2313, and then by its seeded test.

**Showed.** A call got no answer, and its event was settled. The day was then a false `mismatch`. After a restore, the value was listed as a negative `difference`.

**Cause.** Settling deleted the only record that Stripe might have the event.

**Fix.** The event is no longer listed or sent, but stays until a summary shows whether Stripe has it, for up to 35 days. Keeping only its value for a later recovery was tried first, and left the false mismatches.

**Cost.** One read an hour while the summary cannot tell.

**Test.** `TestAnUnansweredEventThatWasSettledBeforeTheBackupIsNotRefunded`, `TestNothingIsChargedTwiceOrLostInSilenceWhateverIsSettledAroundALoss`.
