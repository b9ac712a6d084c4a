# Bug 3580: a stall overloaded a large cell, which then never ended it

**Showed.** On separate machines, one dead host or one failover stopped the watermark of 15,000 hosts for good. The bug was never released.

**Cause.** Once a window waited to be cut, the leader judged every late producer for each entry, which took two thirds of its loop. Between two entries the loop took only 256 messages, so it fell behind. An overloaded leader drops and passes no host.

**Fix.** The leader judges only the producers that would lower the cutoff. That is still all of them when all have backlog, so it also leaves 15 µs for each producer between two choices. After a costly turn, the loop gives hosts' messages as long, up to 10 ms.

**Test.** `TestAStallAddsLittleToTheLeadersWork`. It counts the store's statements in a second of four kinds of stall, against those of a steady second. The count varies by under 0.1%. It used to time the leader's polls, with a limit of 5 times, which sound code came near on some machines.

| Code | The stall nearest its limit, in statements | The dearest stall, in time |
| --- | --- | --- |
| Sound | 1.73, of 2 | 2.7 to 3.2 |
| With the bug | 6.76, of 1.25 | 13 |
| Judging every late producer, at the right pace | 1.69, of 1.25 | 4.9, which passed |
| Choosing every 20 ms | 1.35, of 1.25 | 3.5, which passed |
