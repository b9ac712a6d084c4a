# Bug 1050: live usage was charged into the future

**Shows.** The black-box check's first run with `GET /v1/usage`, seed 5230. `as_of` was up to 0.7 s later than the reply itself. So `open` charged time that had not yet passed, and lacked events that landed before `as_of`. Five of 42 sums differed from what had run. No closed bill was wrong.

**Cause.** `as_of` was the highest time in the pages that the biller had read. One event may be dated up to `--max-skew` ahead, and it moved `as_of` for every tenant.

**Fix.** A page's time counts only up to the biller's clock. A cell's own clock still counts, so a biller with a slow clock does not fall behind.

**Test.** `TestBug1050AnEventDatedAheadDoesNotChargeTheFuture`.
