# The bills were refused for a held tenant with a long name

**How it showed.** JSON takes six bytes for some characters, so one held tenant's name could pass the 64 KiB that a request may have.

**Found by** the review of release 0.2.0, by a model, as a suspicion.

**Fix and cost.** That request has room for the longest name at six bytes each.

**Test.** `TestBillsCanHoldATenantWithTheLongestName`.
