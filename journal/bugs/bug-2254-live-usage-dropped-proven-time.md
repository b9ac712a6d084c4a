# Bug 2254: live usage dropped time that renews proved

**Found by** a model that tested this work from outside.

**Shows.** After one late resize, `/v1/usage` and the provisional rows showed 30 s as 14, until the slice was billed.

**Cause.** A preview did not look for the renews in the middle of a step, so the lease seemed to lapse.

**Fix.** Previews read the trails, as a close does. They still read no cell, so they guess for renews from before the biller's start.

**Cost.** Previews of such sandboxes take longer.

**Test.** `TestBug2254LiveUsageHasTheTimeThatHiddenRenewsProve`. The seeded test of previews now compares these cases too.
