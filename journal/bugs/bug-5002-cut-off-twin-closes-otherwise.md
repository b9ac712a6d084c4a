# Bug 5002: a twin that was cut off gives other amounts under the same ids

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** One database changed `--close-at` while its twin was cut off from the cell. The twin's stream came back before its next request for the cell's record, so it closed windows in the old way, and then discarded the change as past.

**Cause.** A database may change the setting once its twins have been unheard for 10 s. Nothing stopped an unheard twin from reading.

**Fix.** A database that shares its ids takes a page only within 8 s of asking for the cell's record, and then asks again at once. It also compares the reply to its first word, which it used to drop. If it still finds that it has closed windows against a running twin's change, it exits 1.

**Cost.** Such a database stops reading a cell that has had no leader for 8 s. That includes any that was replaced or copied. Others pay one atomic load a page.

**What is left.** A twin that starts between the other's check and its word to the cell, or that begins while the other is cut off, is found only afterwards, by that exit. [Claims](../2130-ids-without-claims.md) would prevent it.

**Test.** `TestBug5002ATwinThatWasCutOffClosesNothingUntilItHasHeardOfChanges`, `TestBug5002ADatabaseThatHasClosedAgainstItsRunningTwinStops`, `TestSeededTwinsCloseEachWindowAlike`.
