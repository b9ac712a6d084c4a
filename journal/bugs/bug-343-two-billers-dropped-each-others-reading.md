# Two billers dropped each other's second reading

**How it showed.** After an upgrade from 0.1, two billers on one database closed no window for over 90 s. Each needed 30 to 50 s to read the cells again, and lost that work when the other committed. One got through after three such readings had been lost.

**Found by.** The promise check, once.

**Cause.** Since [bug 61](bug-061-billers-overtake-each-other.md), a biller that has been overtaken writes its pages once the other has been silent for 5 s. A biller that read a cell again committed nothing meanwhile, so it looked dead, and none of that reading is saved before it ends. It learned of its loss only at its next write, after the whole reading. The wait did double, but each doubling cost a whole reading. The logs do not say what each commit held; the test shows that the pages of the first cell's reading are enough.

**Fix and cost.** The biller that leads commits a new head and nothing else, four times in that wait, for as long as a second reading brings pages. So the other keeps deferring, and one that has been overtaken finds out within about a second. A reading that hangs brings no pages and gives no sign, so the other still takes over. This holds for the reading after an upgrade and for that of renews. It costs one small commit each 1.25 s of such a reading, with or without a rival. A leader that reads slowly keeps the database until it is through, even from a faster standby. No format changes.

A biller that starts afresh does not defer, so it can still take one reading from the other. A silence of over 5 s with no request at all, such as a long computation, is still left to the doubling.

**Tests.** `TestTwoBillersDoNotDropEachOthersSecondReading`: without the fix a reading of 6 s was finished five times, and the test allows two. `TestABillerTakesOverFromOneWhoseSecondReadingHangs` passes without the fix too, and guards against a sign of life from a biller that is stuck. The promise check's run was not repeated.

**What failed.** The first forms of the test passed without the fix. They slowed the cell that is read first, before which a biller has no pages to write.

## With a distant database

**How it showed.** The promise check's upgrade from 0.1 failed twice more after that fix. A tester then showed it with two billers and PostgreSQL 80 ms away: the first window closed after 78 to 84 s and five or six readings, where one biller took 37 s.

**Cause.** Only a cell's pages gave signs of life. The revision that follows the reading is silent for about 26 s at that distance. By the code, it recalls archived steps for each of 256 shards in turn; that was not traced.

**Fix.** Signs belong to the billing of a slice or a part, not to one reading. Any answer that the book gets in it counts, from a cell or from the database. Reads of a merge, a preview or a start do not, so a slice that hangs is still taken over.

That alone closed the window in 36 to 38 s, but the standby still read the whole cell at each of its passes, in vain: four or five readings. It now sits out its wait first, and reads only if the other has not committed. Three runs then had two readings each, and closed in 36 s.

**Cost.** One small commit each 1.25 s of any slice that takes longer and makes requests. If the leader dies during an upgrade from 0.1, the standby's reading begins after its wait, 5 s at first, and not during it.

**Rejected.** Having the standby take over as soon as its wait ends, before it reads. One long computation of the leader's would then cost a whole reading.

**Tests.** `TestABillerThatGetsAnswersFromItsDatabaseGivesSignsOfLife` and `TestAStandbyReadsACellAgainOnlyOnceTheOtherIsSilent` fail without their fixes. `TestReadsThatBillNothingGiveNoSignOfLife` guards the other side. The check's two failed seeds passed, in one run each with the first change and one with both. A seed does not fix their timing.
