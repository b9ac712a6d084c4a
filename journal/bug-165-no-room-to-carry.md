# Bug 165: a full disk cannot carry its backlog to a new epoch (open)

**Showed.** A host filled its disk while cut off, and was declared lost. On its return nothing landed, and it reported `damaged` with the disk's error. All landed once there was room.

**Found by** the author of the fix for bug 21.

**Cause.** A new epoch begins with a copy of the events that have not landed, and the old segments can go only after that.

**What remains.** All of it; no fix was tried. Nothing is lost. The copy is as large as the backlog, so neither a reserve nor one segment in memory will do. It needs an epoch whose segments are made from the old ones as they ship.

**Tests.** `TestP1ABacklogThatFillsTheDiskLandsUnderANewEpoch` shows it.
