# Bug 2264: the advised `--from` billed early rows twice

**Found by** a model that tested this work from outside.

**Shows.** The refusal of [bug 2250](bug-2250-a-mistyped-db-billed-everything-again.md) named a `--from`. Under `--by-tenant`, the old database had rows beyond it.

**Cause.** The cell is told only how far whole windows are closed, and may not have heard of the last.

**Fix.** The error names no time as safe, and the manual says which rows come again.

**Cost.** None.

**Test.** `TestBug2250ANewDatabaseDoesNotBillAgainInPlaceOfAnother` checks the advice.

**Area.** biller
