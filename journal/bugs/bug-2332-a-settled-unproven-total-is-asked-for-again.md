# Bug 2332: a settled `unproven` total was asked for again

**Found by** a model that tested the fix of bug 2329 from outside. That fix caused it.

**Showed.** A customer had once had a trial. After a lost Stripe state, 5,000 tokens were listed, billed by hand and settled. After a second loss, the list asked for 5,007 where 7 were due. Nothing was sent.

**Cause.** The id of an `unproven` entry was a hash, so a new state could not tell what had been settled.

**Fix.** It spells out its amount, and is deducted like a difference ([entry 636](../636-one-rule-for-settled-totals.md)).

**Cost.** A copy of the state from before the listing lists the entry again, with 0 as the amount that is due if the settled usage was not sent.

**Test.** `TestASettledUnprovenTotalIsDeductedOnceByAnyLaterState`.
