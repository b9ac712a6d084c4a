# Bug 165: a full disk could not carry its backlog to a new epoch (two corners are open)

**Showed.** A host filled its disk while cut off, and was declared lost. On its return nothing landed, and it reported `damaged` with the disk's error. All landed once there was room.

**Found by** the author of the fix for bug 21.

**Cause.** A new epoch began with a copy of the events that had not landed, and the old segments could go only after that.

**Fix.** If the copy does not fit, the epoch borrows its events (`loan.go`). The same pass runs, and writes an empty file for each segment, whose name keeps its position and checksum. A read makes the content again from the old segments, which are kept while a borrowed one draws on them. Landing frees both. Damage to an old segment shows as a gap in just its events. A backlog that must also be shifted is carried first, and shifted under the new epoch.

**Cost.** One segment in memory, and a second encoding of each as it ships. Such a state has version 3, since an older release would delete the old segments. The backlog's reported size is too small meanwhile.

**What remains.** A backlog that must be shifted still waits for room in two cases, and nothing is lost. An event with no room for the label of its first time cannot be shifted once it has been moved. And after `cell recover`, an event that may belong to a sealed window is judged by its true time. Both need the shift to be made in the borrowing itself; that was not tried. Carrying the large event unmoved, for a second epoch to move, was considered: a borrowing drops a shift that is only in memory, so each epoch would ask for another.

**Tests.** `TestP1ABacklogThatFillsTheDiskLandsUnderANewEpoch` and `shipper/borrow_test.go`. `TestP9AnEventOfTheLargestSizeWaitsForRoomToBeShifted` shows the first corner. With every new epoch forced to borrow, the simulation's usual seeds passed. So did the shipper's tests, but for two that rewrite a state as release 0.1's, which could not borrow.
