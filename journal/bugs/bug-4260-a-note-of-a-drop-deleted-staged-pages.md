# Bug 4260: noting a dropped host deleted a window's staged pages

**Showed.** In `big-fleet`, two commits failed with "it lacks pages that were just written for a window, as after a failover", and there had been none. Each was tried again, which made one close 4 s later. No bill was wrong.

**Cause.** Staging ends by deleting its pages unless the head is still the one that its biller knows ([bug 3741](bug-3741-a-thawed-biller-leaves-staged-pages.md)). It skipped a head that was locked, and took that for another biller's commit. But either biller also locks the head to note a drop, a loss or a tail, and a large fleet drops hosts all the time.

**Fix.** Staging waits for the lock, and then looks at the head. A frozen holder is ended just as when a commit waits for it.

**Test.** `TestBug4260PagesAreKeptWhileTheHeadIsLocked`.
