# Bug 2102: the fleet page said "Billed before" the present, with nothing billed

**Found by** a model that tested release 0.4.0 from outside, in a browser.

**Showed.** With a future `tally --from`, the page read as if billing were up to date.

**Cause.** It showed `closed_through`, which also passes the windows that are left out.

**Fix.** It shows the end of the last window that has a bill. Until there is one, it says when billing starts. A tenant's notes say which windows are left out.

**Cost.** `/v1/fleet` has one more field, `biller.from`.

**Test.** `TestTheFleetPageSaysWhenBillingStarts`.
