# Bug 2113: a saturated biller made no provisional rows

**Found by** CI, in a test that froze the leading biller in each of its transactions.

**Showed.** The test "gave up waiting for new provisional rows" under the race detector.

**Cause.** Bugs 2035 and 2036 each gave that symptom. So did a third cause: a preview waited for a moment when no slice and no window was queued. A biller whose commits take as long as its windows never has one.

**Fix.** A preview waits for such a moment only a second for each 8 MiB of state, and at most a minute. It still gives way to a backlog, and to the last seconds of a window.

**Cost.** A saturated biller spends up to a twentieth of its time on previews, as an idle one does.

**Test.** `TestBug2113APreviewDoesNotWaitForEverForABusyBiller`, in simulated time, and `TestBug1133AStandbyGoesOnInWhicheverTransactionTheLeaderFreezes`, which first showed it.
