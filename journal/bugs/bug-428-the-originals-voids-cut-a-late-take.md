# Bug 428: the original's voids cut a run whose take only a cut-off image heard of

**Showed.** A sandbox hibernated and woke. The original's tracker heard of the hibernate late, and took back the renews after it. An image was then given the wake and the end while cut off, and 18.2 s were billed as 2.4.

**Found by** a tester's fuzzer, on the first form of the fix of [bug 378](bug-378-a-late-change-on-an-image.md). It was there before that fix too.

**Cause.** A recall dropped the original's renews at each of its changes, even those that had overtaken that change. So nothing said them again for the later take.

**Fix.** A change drops only the renews up to its own time. That costs nothing more.

**Test.** `TestAnImageCorrectsItsOriginalsRenewsForLateChanges`, whose original now hears of some changes late.
