# Bug 4023: A test of the fleet page needed a quick browser

**Found by** a model that ran `TestTheFleetPagePlotsATenantsWindowsAndShowsItsNamesAsText` on overloaded cores. It failed 6 times in 20.

**Area.** checks

**Shows.** The page had 1,000 or 3,000 of the 4,000 tokens, or no meter at all. It was right.

**Cause.** The page plots the last 24 closed windows, and the test's last a second each. The test saved its meters, started the browser, and only then stalled the bills. After a slow start, the meters' windows had left the plot.

**Fix.** The meters are saved once the page is open, and the bills are stalled at once, by killing a host that is already running.

**Test.** The same, which expects all that it did.
