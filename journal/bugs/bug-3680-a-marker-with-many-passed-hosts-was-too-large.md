# Bug 3680: a marker with many passed hosts was too large

**Showed.** By reading. A window that has passed 1,000 hosts with names of 43 bytes makes a marker of about 130 KB. A webhook's request may have 96 KiB, and an endpoint with such a limit would refuse the marker for good. Kafka would stall on a topic with a small `max.message.bytes`.

**Cause.** Only losses and drops were left out to make a marker fit.

**Fix.** Passed hosts are left out too, and added to `passed_omitted`.

**Test.** `TestAMarkerWithManyPassedHostsFitsAndCountsThemAll` and `TestAMarkerWithManyLossesAndPassedHostsFitsTheTopic`.
