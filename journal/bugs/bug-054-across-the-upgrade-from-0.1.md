# Bug 54: sandboxes that ran across the upgrade from 0.1 were billed wrongly

**Showed.** With nothing unresolved, a reused name kept its earlier life's terms, a renew that raced its reap kept a dead sandbox charged, and 31 of 200 sandboxes that had moved between cells ran on at size 0. Found by the review of release 0.2.0.

**Cause.** Format 2 kept a summary of each sandbox, made by other rules. The upgrade turned those into steps, and read the log again only with several cells, and only for takes and stops.

**Fix.** Before the first new window, all that the cells retain from before the upgrade goes to the archive as steps (`billing/rebuild.go`), and each name is revised as for [bug 51](bug-051-a-migration-was-overcharged.md). A summary counts only for what the logs have dropped. A name whose bill may rest on a wrong one is unresolved, and so is the window, with no tenant, if a dropped event's lease may reach past the upgrade. A database that 0.2 has already upgraded gets the same.

Both releases' own code billed 1,959 generated names up to some time, and this one went on: from 0.1, from 0.2, and from one after the other. One name then differed from `naive`. Format 2 had kept its reap as a straggler, which was also folded again, and the second reap read as a collector's. Each such event now counts once, and none differs. With the logs gone, 31 names differed with no entry of their own, which is why the entry with no tenant is recorded for any recent summary.

**Cost.** That window waits while each cell is read from its oldest event, which can take hours with a long retention. The archive grows by those steps. What release 0.1 charged is not adjusted.

**Tests.** `TestP9WhatRunsAcrossAnUpgradeFromRelease01IsBilledFromTheLog`, on databases that the two releases wrote. The straggler and the move between cells were seen only in the runs above and in the review's case.
