# Bug 3020: reimaged hosts held the watermark

**Showed.** 150 hosts came back with empty disks under their old names. With 25 million events in the log, the watermark stood for 19 s.

**Cause.** A new journal reads its host's ids from the log, and sent no bound until it had.

**Fix.** [It reads beside its session](../1780-reading-ids-beside-the-session.md), which sends bounds, and takes no events meanwhile.

**Tests.** `TestBug3020ANewJournalHoldsNoWatermarkWhileItReadsItsIDs`, `TestBug3020AReadingGoesOnInTheNextSession`, `TestBug3020ANewJournalThatIsCutOffInItsReadingTakesEvents`.
