# Bug 2358: a retry lands twice if its first try has left the log

**Found by** a model that read the limits of release 0.4.0.

**Showed.** A retry goes to another journal of the host, which is cut off until the first try has expired. It lands again, and is not listed as `maybe_billed`.

**Cause.** Nothing in reach has the id.

**Fix.** The retry must land, since it looks like a new event. But the journal now records when a reading found another journal's events gone from the log. Each unsent meter with an earlier time ships marked `guessed`, so the bill lists its sandbox.

**Cost.** The mark does not say that the doubt is a repeat, which would need a new level. Level 1 has no mark.

**Test.** `TestP1AMeterWhoseFirstTryMayHaveLeftTheLogIsMarked`.
