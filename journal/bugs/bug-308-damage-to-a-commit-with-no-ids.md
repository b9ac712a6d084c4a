# Bug 308: damage to a last commit that had no ids shortened the horizon

**Showed.** `audit run tail --rate 30 --seed 10717` broke `append replies` on three hosts of eight. After a kill and one flipped bit, each refused new events with an id whose time was from before its start, as too old to tell from a retry. A daemon's events from while the agent was down are such.

**Found by** a tester. The fix of [bug 240](bug-240-time-ahead-refused-after-damage.md) left these refusals, and a later run of the audit traced them.

**Cause.** The log of ids got a frame only for a commit that had some. So nothing covered the commits after the last frame, and a start that found one of them damaged had to assume that ids had gone with it.

**Fix.** A commit with no ids writes an empty frame at the end of the log, and the next frame overwrites it. The format is the same.

**Cost.** One small unsynced write for each such commit, in a journal that has a log of ids. If a power cut takes the frame too, the horizon shortens as before.

**Tests.** `TestDamageToALastCommitWithNoIDsShortensNoHorizon` fails without the fix. `TestCommitsWithNoIDsDoNotGrowTheLogOfIDs` holds the log's size. That seed now passes.

**The `retention` scenario** broke the same rule for another reason. A copy returns after the log that had its original's ids has expired, with `--retain 3s`. A new id with a time then looks exactly like a retry of one that the original landed, and neither the copy nor the cell has anything that tells them apart. The refusal is the documented one, so the audit now allows it for that copy alone, for a request with a dated id.
