# Bug 3680: a marker with many passed hosts was too large

**Showed.** By reading. A window that has passed 1,000 hosts makes a marker of about 140 KB. A webhook's request may have 96 KiB, so the marker would be refused for good. Kafka would stall on a topic with a small `max.message.bytes`.

**Cause.** Only losses and drops were left out to make a marker fit.

**Fix.** Passed hosts are left out too, and added to `passed_omitted`.

**Test.** `TestAMarkerWithManyPassedHostsFitsAndCountsThemAll` and `TestAMarkerWithManyLossesAndPassedHostsFitsTheTopic`.
