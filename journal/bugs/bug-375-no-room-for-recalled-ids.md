# Bug 375: a long reading stored no id on a disk that landed events filled

**Showed.** Only in a test. A journal's disk was full of landed events, as a small one always is. It read 17,000 ids of another journal, and stored none. Its horizon went up to the reading, so a retry got a 400 in place of `duplicate`, and so would a new event with an earlier time.

**Found by** the author of the second fix for [259](bug-259-unstored-ids-were-never-read-again.md).

**Cause.** Landed segments made way only for a reading's last file. One with over 16,384 sandboxes or 50,000 ids writes others before that, and gave up at the first.

**Fix.** They make way for each.

**Cost.** Landed events can go before `--keep`, as they do for an append.

**Test.** `TestP1LandedEventsMakeWayForAnotherJournalsIDs`, which fails without the fix.
