# Bug 2332: a settled `unproven` total is asked for again (open)

**Found by** a model that tested the fix of bug 2329 from outside. That fix caused it.

**Showed.** A customer had once had a trial. After a lost Stripe state, 5,000 tokens were listed, billed by hand and settled. After a second loss, the list asked for 5,007 where 7 were due. Nothing was sent.

**Cause.** The id of an `unproven` entry is a hash, and only ids that spell out their amount are deducted.

**Why it is open.** No fix has been tried, and no test shows it.
