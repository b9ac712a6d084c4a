# A range at the edge of retention was read in part

**How it showed.** Pages gave 4,000 of a range's 14,400 events, and said `done`. Python's `search` did the same, and so did a Go stream with `Since` and no `From`.

**Found by.** The review of release 0.2.0.

**Cause.** With no cursor a read began at the oldest retained entry. Python checked only that the first window's seal was retained, and a seal comes after its events.

**Fix and cost.** A read with a first time and no cursor lists its windows, and is `cursor_expired` if the lowest `from_cursor` is before the log's start. That costs one listing. It also refuses a range that begins inside a window which has lost only earlier events, as nothing says which they were. For pages the replica checks. For streams the Go package does, because a released biller uses `Since` as a hint and would stall on a refusal. The new biller drops that hint when it has no cursor.

**Tests.** `TestARangeOfTimesIsWholeOrExpiredWhereverRetentionEnds`.
