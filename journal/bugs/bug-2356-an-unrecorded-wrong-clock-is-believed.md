# Bug 2356: a wrong clock that the disk could not record is believed

**Found by** a model that read the limits of release 0.4.0.

**Showed.** The journal sees a wrong clock, can write neither of its files of clocks, and restarts. A time from that clock is then billed as it is, with no mark.

**Cause.** `Clocks.NoteWall` ignores the failure to save.

**Fix.** The mark, which needs no room, says that the record of clocks is unsaved. The next start then treats that record as having a gap, and marks each time that can have come from it. The journal's upkeep also tries the save again.

**What is left.** A disk that takes no write at all keeps no evidence, which is [bug 2355](bug-2355-an-unseen-wrong-clock-is-believed.md).

**Cost.** An optional field in the mark.

**Test.** `TestP9AWrongClockThatTheDiskCouldNotRecordIsNotBelieved`.
