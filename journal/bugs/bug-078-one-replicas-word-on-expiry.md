# One replica's word was taken for expiry

**How it showed.** 5 of 20 reads from a cursor that had just been registered were `cursor_expired`.

**Found by.** The review of release 0.2.0.

**Cause.** Replicas end their segments at different entries. The leader accepted a cursor that a follower had already deleted, and the clients stopped at the first refusal.

**Fix and cost.** Streams, calls and the Python client try every replica first. One that cannot answer gets 3 s, so a true expiry is reported that much later while a replica is down. A program that speaks HTTP must ask the others itself. Answering `unavailable` from the follower was considered, and would stall for ever once the only holder was replaced.

**Tests.** `TestWhatOneReplicaStillRetainsIsServed`, and `clients/python/test_cell.py`.
