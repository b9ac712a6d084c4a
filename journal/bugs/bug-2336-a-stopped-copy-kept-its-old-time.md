# Bug 2336: a copy of a stopped Stripe state charged usage that had been settled since

**Found by** a model that ran `TestNothingIsChargedTwiceOrLostInSilenceWhateverIsSettledAroundALoss` with fresh seeds. Seed 920030 failed.

**Showed.** A state was copied while it was stopped. After a later loss, 5,030 tokens were billed by hand and settled. The copy was then restored, and sent them too.

**Cause.** A stopped state ignored the mapping's answer to a later stop. Nothing had been sent meanwhile, so the witness did not move its time either. It asked for its old time, and took the windows after that to be unsent.

**Fix.** An answer to a later stop gives a stopped state a new time too.

**Cost.** An answer that is mistyped as a later time also changes the time that is asked for.

**Test.** `TestACopyFromAnEarlierStopSendsNothingThatWasSettledAfterALaterOne`.
