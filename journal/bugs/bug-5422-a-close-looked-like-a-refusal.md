# Bug 5422: in Python, closing a tracker reported queued changes as refused

**Area.** trackers

**Found by** a model that tested this release on real processes.

**Showed.** A daemon closed its tracker while the agent was paused. Two waiting calls of `record` raised `Error`, so it left both meters out of its history. One was billed, and the other never was.

**Cause.** A closed or failed tracker raised the class that the manual defines as a refusal.

**Fix.** It raises `Stopped`, which is no `Error`. TypeScript and Go already told the two apart, but the TypeScript example did not, and now does.

**Rejected.** With a new code of `Error`, a daemon that was written for 0.6.0 would still drop the change. A `TimeoutError` would say that the tracker goes on.

**Cost.** A daemon that does not catch `Stopped` sees an exception that is new to it.

**Test.** `test_bug_5422_…` in `test_requests.py`.
