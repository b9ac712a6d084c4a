# Bug 3647: a new journal loses an unconfirmed meter of 0.5.0

**Showed.** As [bug 3642](bug-3642-an-unconfirmed-meter-was-lost-in-an-upgrade.md), on a journal that has recalled its ids from the cell.

**Cause.** The reading that tells two equal meters apart never lands, so the second looks like a retry. Release 0.5.0 had no more to go by.

**How it ended.** As one of the [cases that no evidence decides](../../docs/reference/limits.md#cases-that-no-evidence-decides). The meter still counts once. The tracker follows it, in the same append, with an empty `usage` event that is saved only if the journal matched the meter without its reading. That event is marked `guessed`, so the bill lists the sandbox. A journal that has its readings saves no mark.

**Rejected.** Nearly every such match is a true retry, so refusing them would stop each start with an old history, and the daemon could not say which it was.

**Test.** `TestBug3647ANewJournalMarksAMeterThatItCannotTellFromAnEqualOne`.
