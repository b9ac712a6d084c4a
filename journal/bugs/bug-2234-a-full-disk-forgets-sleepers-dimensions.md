# Bug 2234: a full disk and a restart forget the dimensions of sandboxes that had just stopped

**Found by** a model that tested from outside. Release 0.4.0 loses them even with room on the disk.

**Showed.** 300 sandboxes on `plan=paid` hibernated. Another program kept the journal's disk full until the agent had stopped. After the restart, each one's meter was billed with no dimensions, and nothing was unresolved.

**Cause.** On a full disk, the journal overwrites its list without the stopped sandboxes, and then deletes their events. Their dimensions reached `running.dimensions` only when they left the table, minutes later, and only if there was room.

**Fix.** A stop's record is written just after its commit. The file ends in zeros, which keep room for a record of each running sandbox. The file is now usually ahead of the list, so a replay must not take its dimensions for earlier ones.

**Cost.** One more write, with no sync, for a commit that stops a sandbox with dimensions. A start or a compaction gives up the zeros until the next take or renew.

**What failed.** Marking such a list as overdue, so that it is soon written whole. All 300 meters were still wrong, since the other program takes any room that is freed.

**Test.** `TestBug2234…` in `internal/agent/journal`.

**Area.** agent
