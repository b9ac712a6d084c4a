# `journal landed` did nothing, and exited 0

**How it showed.** Its help said that it told a journal how far it had landed.

**Found by.** The review of release 0.2.0.

**Cause.** It was kept for scripts after its job had gone.

**Fix and cost.** It is deleted. A script that calls it must drop the line.

**Tests.** `TestJournalLandedIsNoCommand`.
