# Bug 21: a backlog that filled its disk never landed

**Showed.** A host that was cut off filled its disk with events that needed a shift or a move up to a grant. None of 467 landed. A journal on a full disk could also fail to open.

**Found by** the review of release 0.2.0.

**Cause.** A rewrite needs room for a copy of a segment, and a start for its run in the state. Only landing makes room.

**Fix.** A rewritten segment that has no room stays in memory and ships from there, one at a time. Each that lands can be deleted to make room for the next. A restart rewrites what has not landed again. This takes no reserve, so it also serves the smallest disks, and those that 0.2.0 filled.

A start with no room for its run goes on in the last one. The state's files have a spare page, for a seal or a request for an epoch, and grow before they are overwritten.

**Cost.** One segment in memory while the disk is full, a handshake for each such segment, and 8 KiB on disk.

**What remained.** A backlog that had to go to a new epoch still needed room for its copy: [bug 165](bug-165-no-room-to-carry.md).

**Tests.** `shipper/full_test.go`.

**Area.** agent
