# Bug 2255: live usage lacked closed windows in a failover

**Found by** a model that tested this work from outside.

**Shows.** `/v1/usage` answered 200 with 15,000 of 1,015,000 closed tokens.

**Cause.** The rows were read from a database that had gone back. It had closed the windows again by the time that was checked.

**Fix.** The check comes first. Afterwards the same biller must still lead, with no commit lost, or the answer is 503.

**Cost.** One more query, and a 503 for a request that spans a takeover.

**Test.** `TestBug2255LiveUsageLacksNoClosedWindowInAFailover`.
