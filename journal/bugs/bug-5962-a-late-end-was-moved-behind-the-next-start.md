# Bug 5962: a late end was moved behind the next start

**Area.** trackers

**Found by** a model-run test on real processes. The fix of bug 5020 had caused it, so it was never released.

**Showed.** A name started again 0.3 s after its end, and the start was saved first. The end reached only the next tracker, and the whole second run was free: 2 s were charged for 16.

**Cause.** That tracker knew one start, and took the end for one that a second clock had dated just before it.

**Fix.** The journal's table knows that the second start found an earlier run open. A stop from between the two starts then keeps its time, as it does in a tracker that knows both. A first fix missed a resize within that second, and a first start in the same append as the end, which were reported as 5972.

**Cost.** None.

**What is left.** As in 0.6.0, a tracker that knows only the second start stops renewing that run. Its stop still charges it whole.

**Tests.** `TestBug5962…` and `TestBug5972…`.
