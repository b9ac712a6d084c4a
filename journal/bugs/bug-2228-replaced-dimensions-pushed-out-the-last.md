# Bug 2228: replaced dimensions pushed out other sandboxes' last ones

**Found by** a model that tested the fix of bug 2221 from outside. No release has the bug.

**Showed.** Under `--max-bytes`, one sandbox changed its dimensions 5,000 times. Then 134 of 200 meters of stopped sandboxes had no dimensions.

**Cause.** A full `running.dimensions` forgot a quarter of its names, even if outdated records had filled it.

**Fix.** It drops outdated records first, and then replaced dimensions, and forgets a sandbox only if it is still full. That order caused [bug 2233](bug-2233-a-full-file-forgot-every-change-of-dimensions.md), whose fix replaces it.

**Cost.** A full file may be rewritten a few times in a row.

**Test.** `TestBug2228…` in `internal/agent/journal/running`.

**Area.** trackers
