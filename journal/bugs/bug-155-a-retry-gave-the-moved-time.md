# Bug 155: after a power cut, a retry gave the time that its event was moved to

**How it showed.** An event was shifted, or moved up to a grant. After a power cut its retry was a duplicate, but with another `time` and `moved` than the first result. Found by the promise check.

**Cause.** The log of ids was not synced before a segment was rewritten, so the start rebuilt the ids from the new times.

**Fix.** It is synced first, as before a deletion. That costs a sync or two for a rewrite. If the disk is too full for it, the rewrite goes on, as landing matters more.

**Test.** `TestP1ARetryOfAShiftedEventGivesTheFirstResultAfterAPowerCut`.
