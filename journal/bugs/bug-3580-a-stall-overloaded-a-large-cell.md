# Bug 3580: a stall overloaded a large cell, which then never ended it

**Showed.** On separate machines, one dead host or one failover stopped the watermark of 15,000 hosts for good. The bug was never released.

**Cause.** Once a window waited to be cut, the leader judged every late producer for each entry, which took two thirds of its loop. Between two entries the loop took only 256 messages, so it fell behind. An overloaded leader drops and passes no host.

**Fix.** The leader judges only the producers that would lower the cutoff. That is still all of them when all have backlog, so it also leaves 15 µs for each producer between two choices. After a costly turn, the loop gives hosts' messages as long, up to 10 ms.

**Test.** `TestAStallAddsLittleToTheLeadersWork`. Four kinds of stall cost 0.7 to 3.2 times a steady second, and 6 to 17 times with the bug.
