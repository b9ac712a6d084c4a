# Bug 2234: a full disk and a restart forget the dimensions of sandboxes that had just stopped

**Open.** Release 0.4.0 loses them even with room on the disk.

**Found by** a model that tested from outside.

**Shows.** 300 sandboxes on `plan=paid` hibernated. Another program kept the journal's disk full until the agent had stopped. After the restart, each one's meter was billed with no dimensions, and nothing was unresolved.

**Cause.** On a full disk, the journal overwrites its list without the stopped sandboxes, and then deletes their events. Their dimensions reach `running.dimensions` only when they leave the table, minutes later, and only if there is room.

**What failed.** Marking such a list as overdue, so that it is soon written whole. All 300 meters were still wrong, since the other program takes any room that is freed. A fix needs room that was set aside before the disk filled.

**Test.** `TestBug2234…` in `internal/agent/journal`, which is expected to fail.
