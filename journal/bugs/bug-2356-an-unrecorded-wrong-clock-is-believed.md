# Bug 2356: a wrong clock that the disk could not record is believed

**Open.** `TestAWrongClockThatTheDiskCouldNotRecordIsBelieved` shows it.

**Found by** a model that read the limits of release 0.4.0.

**Showed.** The journal sees a wrong clock, can write neither of its files of clocks, and restarts. A time from that clock is then billed as it is, with no mark.

**Cause.** `Clocks.NoteWall` ignores the failure to save.

**Why it is open.** No fix has been tried. The mark could record that failure, and the next start could then treat the record of clocks as lost, which already marks such times.
