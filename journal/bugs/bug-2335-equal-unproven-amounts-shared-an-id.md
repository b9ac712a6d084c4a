# Bug 2335: a second `unproven` amount of the same size was never listed

**Found by** the model that fixed bug 2332.

**Showed.** After a lost state, 5,000 tokens were listed and settled. Another tenant, also with 5,000, was then mapped to that customer. Those were neither sent nor listed.

**Cause.** Both entries had the same id.

**Fix.** The id has a number that rises with each entry.

**Cost.** None.

**Test.** `TestTwoEqualUnprovenAmountsAreBothListed`.
