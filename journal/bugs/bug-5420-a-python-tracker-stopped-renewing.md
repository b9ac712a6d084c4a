# Bug 5420: a Python tracker stopped renewing for good

**Area.** trackers

**Found by** a model that tested this release on real processes.

**Showed.** After a moment with no free descriptor, or one `asyncio.CancelledError` from `alive`, nothing was renewed again. `record` went on succeeding.

**Cause.** Each reading of the clocks opened a file, and an exception ended the thread in silence.

**Fix.** The boot's id is read once. Any exception from `alive` is no answer, and a strange error body is `unavailable`. Any other failure of a thread stops the tracker, so that every call fails.

**Cost.** None that was measured.

**Tests.** `test_bug_5420_…` in `test_requests.py`.
