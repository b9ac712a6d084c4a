# Bug 5064: followers were not told of a setback

**Area.** readers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** After a restore, `GET /v1/bills` had a setback. `bills --follow` and the Python client dropped it, and the TypeScript type lacked it.

**Cause.** The field was never passed on.

**Fix.** Both clients' pages have it. The command adds it to the `cursor` record, since a new type of record could stop a consumer, and tells each on standard error before any row.

**Tests.** `TestBug5064AFollowerIsToldOfEachSetbackOnce` and `test_bug_5064_a_page_of_bills_has_the_setbacks`.
