# A Python `Cell` kept to an empty replica

**How it showed.** `window` raised `ZeroDivisionError`, and every later call failed.

**Found by.** The review of release 0.2.0.

**Cause.** An empty replica answers for its status, with the cell id 0. The client took that for its cell.

**Fix and cost.** Such an answer counts as `unavailable`, and the next replica is asked.

**Tests.** `test_an_empty_replica_is_passed_over` in `clients/python/test_cell.py`.
