# Bug 2123: under the race detector, the test of freezes outran its previews

**Found by** CI.

**Showed.** Two subtests of `TestBug1133AStandbyGoesOnInWhicheverTransactionTheLeaderFreezes` gave up waiting for provisional rows. In both, the standby had taken over and closed every window.

**Cause.** The test sealed a window every 300 ms, and a preview rightly gives no rows for a window that has closed meanwhile. So it required a preview in under 300 ms, which nothing promises. With the detector, 8 of 97 previews were empty, among them all three that took over 250 ms. With 400 ms added to each preview, the test failed just as in CI: the previews came on time, and their windows were already final. Busy cores alone did not repeat it in five runs.

**Fix.** The test leaves the window open while it waits for provisional rows, or for a freeze in their transaction. It keeps its 20 s, and now wants the rows of that very window. It passes with the slowed previews. `TestBug2113APreviewDoesNotWaitForEverForABusyBiller` still covers previews among steady closes, on a fake clock.
