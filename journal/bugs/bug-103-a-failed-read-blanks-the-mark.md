# Bug 103: a failed read of the mark was written back as zeros

**Showed.** One read of `mark` failed at a start. The journal lost its last sign of life, and a sandbox that ran 2 s was billed 13.

**Found by** the review of release 0.2.0.

**Cause.** Every file was read as segments are, with zeros for refused pages, and a start writes some files back. `holds` and `grants` were treated alike.

**Fix.** A refused read of any file but a segment fails the start, which changes nothing. An empty file notes since when. After a minute of that in one boot, the pages count as damaged.

**Cost.** A bad sector in one of those files delays the agent's start by a minute.

**Tests.** `TestP1AStartWhoseReadsFailChangesNothingThatItCouldNotRead` and `TestAFileThatStaysUnreadableCountsAsDamagedAfterAMinute`.
