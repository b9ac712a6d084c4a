# Bug 3821: a lookback filled a small store

**Area.** store

**Showed.** `TestAReturnLargerThanTheStoreDrains` stalled for good when hosts first numbered their sandboxes. No release had it.

**Cause.** Retention keeps the lookback of the oldest entry that it needs, and only time bounded a lookback. A backlog can fill a store within that time. The window that had to seal then had no room, and nothing could be dropped.

**Fix.** The leader also ends generations by bytes, so a lookback spans at most a quarter of the store. It tells hosts a shorter life if the log grows that fast. A store of under 1 GiB takes no numbered blocks, since retention places a lookback only to the second.

**Rejected.** Ending generations once room is short comes too late, as the entries that have landed keep their lookbacks. Numbering nothing while a backlog lands would switch it off in any large cell.

**Tests.** `TestBug3821ALookbackCannotFillTheStore`.
