# Bug 3647: a new journal loses an unconfirmed meter of 0.5.0

**Showed.** As [bug 3642](bug-3642-an-unconfirmed-meter-was-lost-in-an-upgrade.md), on a journal that has recalled its ids from the cell.

**Cause.** The reading that tells two equal meters apart never lands, so the second looks like a retry. Release 0.5.0 had no more to go by.

**Why it stayed open.** Nearly every such match is a true retry, so refusing them would stop each start with an old history. A duplicate saves no event that could carry a mark. The bug ends with the last history of 0.5.0.

**Test.** `TestBug3647ANewJournalTellsAnUnconfirmedMeterFromAnEqualOne`.
