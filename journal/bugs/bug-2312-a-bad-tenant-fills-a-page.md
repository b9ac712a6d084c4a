# Bug 2312: one tenant that fills a page and draws 500 blocks the others

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** After a start, 52,000 lines of one tenant came first, and nothing was sent or kept.

**Cause.** The endpoint is tested only with rows of that page, or one that this process has delivered.

**Fix.** **Open.** The failure is logged, and nothing is lost. Reading on for another tenant's row would mend it, and has not been tried.

**Cost.** None.

**Test.** `TestABadTenantThatFillsTheFirstPageHoldsUpNoOther` is expected to fail.
