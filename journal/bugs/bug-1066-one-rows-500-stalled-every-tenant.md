# Bug 1066: one row's 500 stalled every tenant

**Showed.** A webhook whose handler threw on one tenant's row answered 500, and the page was retried for ever.

**Fix.** After a 500 with no `Retry-After`, one row is sent alone: the last that was taken, or else one of the batch. If the endpoint takes that row and fails the batch again, the batch is halved as for a 422. An empty batch would be no test, since it needs no database. Counting failures would set every row aside during an outage. A row that is set aside by chance is offered again within a minute.

**Test.** `TestARowThatAlwaysDrawsA500HoldsUpNoOtherTenant`.
