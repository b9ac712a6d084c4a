# One rule for settled totals

Bugs 2328, 2332 and 2335 were exceptions to the rule of [entry 634](634-what-was-settled-before-a-loss.md). A settled difference was assumed to be outside the meter, and a settled `unproven` entry had no known amount.

Now both ids spell out their amounts, one parser reads them, and each is a range after the next loss. One exception is left, since it has proof: Stripe lacked a difference of the present loss when that was listed.

A state that lists an `unproven` amount drops it from its own totals. It remembers the id as counted, and so does not deduct it again.

**Why totals cannot do better.** The bills have 10,100 tokens, Stripe has 5,100, and a difference of 5,000 is settled. Either it was an invoice item and nothing is due, or it was a meter event and 5,000 later tokens are unsent. `TestASettledDifferenceIsSentByNoCopyOfTheState` demanded an empty list in the first story, which means silence in the second. It now demands the same invoices, and that one entry.

Putting Stripe's total in the id was rejected. It would show only a meter event that is dated before the first loss, and Stripe dates an event now by default.
