# Bug 266: an id that was used again with another time was dropped

**Showed.** A meter with its own time landed. An image of the journal, while cut off, confirmed one with the same id and content and another time, and never sent it. If it had read the ids first, it answered `duplicate`, where the first journal gives `id_conflict`.

**Found by** a reread. The fix of [191](bug-191-dated-retry-of-a-stamp.md) brought it in, and had named it as a cost.

**Cause.** The log did not say whether a time was the caller's own. Only then does another time show that an event is no retry.

**Fix.** The log says so, in the field that [248](bug-248-local-ids-are-shipped.md) added. Two flags of a record say whether it has such events, and others. For one that has both, the shipper asks the journal's ids. One function now judges two tries, wherever they meet.

**Cost.** About 30 bytes for a batch that has such events, and a lookup for each event of a mixed record. A retry that gives another time than its first try, against the docs, lands again if a cut-off copy saves it. The trackers could do that, which was [bug 304](bug-304-redated-change-lands-twice.md).

**What remains.** A first try counts as stamped if release 0.2 saved it, if it has no room for `plimsoll.first_time`, or if its record is mixed and its id was lost.

**Test.** `TestP1AnIDThatIsUsedAgainWithAnotherTimeIsNoRetry`.
