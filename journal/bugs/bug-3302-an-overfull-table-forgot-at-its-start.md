# Bug 3302: an overfull table forgot running sandboxes at its start

**Showed.** Release 0.5.0 wrote a journal of 120,000 sandboxes, and the upgrade took longer than their lease. The new agent forgot 21,562 at once, and as many again while they were being renewed. Their renews were marked, and a tracker with no history could not start. No release had this.

**Cause.** The upkeep forgot lapsed sandboxes before their daemon could renew them.

**Fix.** It waits for five minutes after a start. It also tends a long table only every 10 s, since on a full disk it encoded the whole table twice a second.

**Test.** `TestBug3302AnOverfullTableForgetsNoSandboxWhoseLeaseRanOutInARestart`.
