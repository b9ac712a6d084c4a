# Bug 429: a late stop on a connected image lost the time since its original's last renew

**Showed.** A sandbox was renewed at 10 s and ended at 19 s, and its host died before the tracker heard. An image reached the cell and was then given the end. 19.1 s were billed as 10.0.

**Found by** a tester's fuzzer, on the first form of the fix of [bug 378](bug-378-a-late-change-on-an-image.md). It was there before that fix too.

**Cause.** The image's assumed reap stood at the original's last renew. The tracker woke the run at the image's own last sign of life, which was before that reap.

**Fix.** The journal repeats such a wake at the original's last renew. The tracker could not, as a recall may have moved the reap, or an earlier tracker saved it.

**Cost.** One event with no id for each such wake.

**Test.** `TestAnImageCorrectsItsOriginalsRenewsForLateChanges`, which now has changes after the original's last renew.
