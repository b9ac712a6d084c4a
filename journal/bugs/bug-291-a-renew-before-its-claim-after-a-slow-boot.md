# Bug 291: after a slow boot, a renew just ahead of the clock went before its claim

**Showed.** A host booted 600 s slow and was cut off. A renew that was dated 8 s ahead of that clock landed ten minutes before its claim, and a run of 10 s was billed as 60. So did a reap after two claims, and a wake after a hibernate.

**Found by** a tester, and by the promise check.

**Cause.** Until a boot's time is known, its times do not compare with a true one, so `keepInLife` has to know whether the sandbox's last take or stop lies in this boot. The fixes of bugs 189, 232 and 262 guessed that, and only for a stop after a single take.

**Fix.** The table of sandboxes records it, as `Turn.ThisBoot`, and a reboot clears it. Two takes or stops in a row have it only if both do. One rule now serves every type of event. The file of sandboxes has a new JSON field, so its version stays.

The promise check then found one event left, a renew after two adopts. Of two takes the table kept the lower time, so one by a slow boot's clock hid a right one from the boot before. It now keeps the earlier boot's, as `TestP9ATakeByASlowBootsClockHidesNoEarlierTake` shows.

**Limit.** What bug 189 calls undecidable stays so. That includes a stop after two takes of different boots: it can be the first run's, and late, so it keeps its time.

**Tests.** `TestP9AnEventJustAheadOfASlowBootsClockFollowsThoseOfItsBoot` fails without the fix in 18 of its 24 cases. `TestP9ALateStopBetweenTheTakesOfTwoBootsKeepsItsTime` guards the other side.
