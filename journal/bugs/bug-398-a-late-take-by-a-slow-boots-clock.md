# Bug 398: after a slow boot, a late take hid the order from a stop just ahead of that clock

**Showed.** A host booted an hour slow, cut off. Its daemon saved a wake from before the reboot, dated back from that clock, and a hibernate dated 8 s ahead of it. The hibernate was placed an hour early, and the run was not billed.

**Found by** a tester, with the promise check.

**Cause.** The list kept the take's slow reading, and did not count the take as of this boot. So a true time seemed able to follow it.

**Fix.** A take or stop whose time this boot's slow clock gave counts as of this boot for that order, as it already did within one append. A first try, which guessed the clock from the list's times, missed a sandbox that had an earlier take.

**Test.** `TestP9ALateTakeByASlowBootsClockIsFollowedByAStopJustAheadOfThatClock`.
