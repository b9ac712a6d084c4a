# Bug 3404: a restored journal doubled the meters of 0.5.0

**Showed.** Release 0.5.0 saved meters after a backup. The next release started on that backup while cut off, and got them in a history. Each was billed twice, with no mark.

**Cause.** A cut-off copy saves what it does not know, and its recall later finds repeats by their ids. Those meters had landed under other ids.

**Fix.** Such a change waits until the copy has reached the cell, as all do with local ids. A journal notes when this release has reached its cell at level 3, so later backups never wait.

**Rejected.** Going by the journal's level. Release 0.5.0 stores level 3 too.

**Test.** `TestBug3404ARestoredJournalThatIsCutOffDoublesNoMeterOfTheLastRelease`.
