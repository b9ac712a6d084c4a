# Bug 2312: one tenant that fills a page and draws 500 blocks the others

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** After a start, 52,000 lines of one tenant came first, and nothing was sent or kept.

**Cause.** The endpoint is tested only with rows of that page, or one that this process has delivered.

**Fix.** The courier reads on for the first rows of up to 32 other tenants, and sends those early. They come again in their turn, so each tenant's rows stay in order.

**What failed.** At first they were sent just after the page had failed. The seeded test found that the page had then used up a limited rate. They now begin the next step.

**Cost.** A few repeated rows.

**Tests.** `TestABadTenantThatFillsTheFirstPageHoldsUpNoOther`, `TestOneBadRowHoldsUpNoOtherWithFullPagesAGatewayAndLostStates`.
