# Bug 177: old damage and a later power cut refused the newest retries

**Showed.** A record was damaged and the agent restarted. The power failed 15 s later, and an event from that instant got a 400 as too old.

**Found by** the promise check.

**Cause.** The damaged record's ids were left only in their log, which was not synced. Once they were lost, the fix of [bug 19](bug-019-forgotten-ids.md) refused all times up to a minute after that record, as a lost event may have been dated so far ahead.

**Fix.** Each start syncs the log of ids.

**Cost.** One sync at a start. Damage and a power cut with no start between them still lose the ids, and move the horizon by that minute.

**Test.** `TestAPowerCutLongAfterDamageShortensNoHorizon`.
