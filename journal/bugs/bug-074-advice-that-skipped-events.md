# The advice after `read --to` skipped events

**How it showed.** Going on from the cursor that it printed gave 32 of 88 events, with exit 0.

**Found by.** The review of release 0.2.0.

**Cause.** The read ends where the watermark reaches `--to`. Later events that had landed by then were left out, and lay before the cursor.

**Fix and cost.** It advises `--from` that time once the watermark has reached it. Until then it advises the cursor with the same `--to`. If the first `--cursor` came from a read with no `--to`, `--from` repeats the later events that that read gave; it skips none.

**Tests.** `TestGoingOnAsAReadAdvisesGivesEachEventOnce`.
