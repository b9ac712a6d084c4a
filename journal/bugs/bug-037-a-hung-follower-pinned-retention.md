# A follower with a hung disk pinned retention

**How it showed.** The cell filled up.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** Retention waited for each replica that was up and had no failed write. A write that hangs does not fail.

**Fix and cost.** A replica counts as unable to write once one has taken 10 s, and three times its usual. It then serves no reads. Whatever keeps a replica behind, it holds nothing back once space is short. It may then have to copy the log again.

**Tests.** `TestAFollowerWithAHungDiskServesNobodyAndHoldsNothingBack` and `TestAFollowerThatStaysBehindHoldsRetentionOnlyWhileThereIsRoom`. Each fails without its half of the fix.

This entry was written afterwards, from the code. What else was tried is not known.
