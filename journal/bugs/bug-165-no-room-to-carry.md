# Bug 165: a full disk could not carry its backlog to a new epoch

**Showed.** A host filled its disk while cut off, and was declared lost. On its return nothing landed, and it reported `damaged` with the disk's error. All landed once there was room.

**Found by** the author of the fix for bug 21.

**Cause.** A new epoch began with a copy of the events that had not landed, and the old segments could go only after that.

**Fix.** If the copy does not fit, the epoch borrows its events (`loan.go`). The same pass runs, and writes an empty file for each segment, whose name keeps its position and checksum. A read makes the content again from the old segments, which are kept while a borrowed one draws on them. Landing frees both. Damage to an old segment shows as a gap in just its events. A backlog that must also be shifted is carried first, and shifted under the new epoch.

**Cost.** One segment in memory, and a second encoding of each as it ships. Such a state has version 3, since an older release would delete the old segments. The backlog's reported size is too small meanwhile.

**Two corners.** A backlog that must be shifted still waited for room in two cases.

An event with no room for the label of its first time could not be shifted once it had been moved. It is now shifted as it is carried, and the state keeps its spell so that the segment is always made alike (`loanshift.go`). Carrying it unmoved, for a second epoch to move, was considered: a borrowing drops a shift that is only in memory, so each epoch would ask for another.

After `cell recover`, an event that may belong to a sealed window was judged by its true time. But no shift puts an event in such a window, and the verdict asks no more than that. So the plan now takes the events that are yet to be shifted for later ones.

**Tests.** `TestP1ABacklogThatFillsTheDiskLandsUnderANewEpoch` and `shipper/borrow_test.go`. `TestP9AnEventOfTheLargestSizeIsShiftedOnAFullDisk` has the first corner. `TestP9AFullDiskChangesNoVerdictOnAWrongClocksEventsAfterARecovery` has the second, by comparing a full disk with one that has room. With every new epoch forced to borrow, the simulation's usual seeds passed. So did the shipper's tests, but for two that rewrite a state as release 0.1's, which could not borrow.
