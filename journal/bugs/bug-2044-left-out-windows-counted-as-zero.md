# Bug 2044: windows that `--from` left out counted as zero

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** `/v1/usage` and `bills --provisional` gave 100 of a month's 1,000 tokens, and said nothing.

**Cause.** Only an invoice with `--to` looked for such windows.

**Fix.** Every listing with `--to` is refused, and one with only `--from` has a note. `/v1/usage` has `left_out_before`. It does not refuse, since a spending limit would then have no answer for the rest of the month.

**Cost.** None.

**Test.** `TestBug2044LiveUsageSaysThatItsRangeHasWindowsThatWereLeftOut`, and `TestBug2044EveryListingWithARangeTellsOfWindowsThatWereLeftOut`.
