# A host with a hold was said to keep one tenant waiting

**How it showed.** `status` named one tenant while every tenant's watermark stood.

**Found by** the review of release 0.2.0, by a model.

**Cause.** It named a holder's grants whenever it lacked the grant for all. But the frontier also waits for a host with a hold or a wrong clock, for a slow store, for proof of the time, and for a recovery.

**Fix and cost.** It asks the rule that moves the frontier. No cost.

**Test.** `TestAHostWithAHoldIsNotSaidToKeepOnlyItsOwnTenantsWaiting`.
