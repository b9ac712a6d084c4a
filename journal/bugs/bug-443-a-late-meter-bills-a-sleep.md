# Bug 443: a meter from before a sleep, heard of after a restart, billed the whole sleep

**Showed.** A sandbox slept from 3 s to 19.5 s, and its daemon restarted before the next renew. The new tracker was then given a meter from 2.9 s. 47.3 vCPU-s were billed as 164.1, in Go and Python.

**Found by** a tester.

**Cause.** The fix of [bug 421](bug-421-a-late-take-before-a-trackers-wake.md) brought it in. That renews a late change up to a listed wake, which it took to be a tracker's own. Here it was the daemon's, and a stop lay between.

**Fix.** A change from before the latest take or stop is of an earlier run, and gets no such renews. That costs nothing. The meter still has the present size: see [bug 455](bug-455-a-meter-out-of-order-has-a-later-size.md).

**Test.** `TestALateMeterFromBeforeASleepDoesNotBillTheSleep`.
