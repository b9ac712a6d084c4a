# Bug 441: a dropped cell that was restored from before its drop took hosts again

**Fixed, from the recovery's `--bills` on.**

**Showed.** The archiver stopped, the cell was dropped, and its disks were deleted. Restored by the runbook, it enrolled a new host and confirmed its events, which the database that had dropped it never bills. With an archive from after the drop it refused.

**Found by** a tester.

**Cause.** The fix of [bug 55](bug-055-host-in-a-dropped-cell.md) keeps the drop in the cell's log, and a recovery can lose the end of that. The billing database still knew, and `cell recover --bills` did not pass it on.

**Fix.** `--bills` marks the cell as dropped if the database says so, and prints that. Until `--confirm` the cell takes the mark even if it has hosts, since it may also have forgotten that they left. No format changes.

**Cost.** After `--bills`, a journal that the survivor never heard of is refused like any other, and keeps its events. To land them, let hosts in with `DELETE /v1/cell/dropped`, and give `--bills` again before `--confirm`.

**Limits.** A host that is in the cell by `--bills` stays, and the command says to retire it. With no `--bills`, only a biller that starts with the cell under its `store` marks it. Until one of those, the survivor is byte for byte that of a cell which was destroyed at the same point and never dropped, and that one must take its hosts back.

**Test.** `TestP7ADroppedCellThatIsRestoredFromBeforeItsDropRefusesNewHosts`.
