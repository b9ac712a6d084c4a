# Bug 4282: an overloaded leader gave up its relays

**Area.** store

**Showed.** In `big-fleet`, one cell's cutoff stood twice, for about 75 and 40 s. Its leader was 78% busy and its tunnel dropped 2% of its packets, while both followers were 85% idle. A change of leader ended the second stall. No result was wrong.

**Cause.** The leader [withdraws a slow trunk](bug-1087-a-slow-relay-stayed-in-use.md), even if the delay is its own. All hosts then send directly, which triples its packets. And it offered a new trunk only after a round trip of 12 ms, which its own queue then prevented.

**Fix.** The leader remembers which replicas have been near, and offers their new trunks after a trip of up to 50 ms. If every near replica that answers is slow, and there are at least two, it keeps and offers their trunks whatever the trips take.

**On processes.** No log of `big-fleet` shows a trunk's state, so the cause was tried on [a fifteenth of a cell](../1950-the-tail-of-a-failover.md#the-options). Each replica sent through a queue of 300 packets, at 2,500 a second, and at 700 for 4 s. Each row is one run on a shared machine, and kept every promise.

| Closes of 5 s windows from then on, s | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 32 | 27 | 34 | 29 | 24 | 19 |
| After | 7.1 | 2.2 | 0.7 | 0.6 | 0.8 | 0.5 |

Before, the leader's queue overflowed until the load ended. With a limit of 4,500, and 2,200 for 4 s, neither stalled.

**What is left.** A host still avoids its relay for 10 s once a message is unconfirmed for a second, though the leader may be to blame. A trunk that is silent for half a second is still closed.

**Test.** `TestBug4282AHubThatIsSlowItselfKeepsItsRelays`, of the rule alone.
