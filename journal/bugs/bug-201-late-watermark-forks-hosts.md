# Bug 201: a late `--watermark` sent uncopied hosts to new epochs

**Showed.** After `cell recover`, events landed under another epoch and seq than their appends had returned, on hosts that were never copied. The audit's `recover` scenarios failed in 7 of 10 runs, and `TestP7ARecoveryBillsNothingTwice` on a busy machine.

**Found by** the author of another fix, running the audit.

**Cause.** The fix of [bug 23](bug-023-copies-reuse-a-seq.md) took a `--watermark` past a journal's ceiling for the sign of a copy. A hold keeps the ceiling low, and the runbook advises a time that is too high.

**Fix.** Only the bills count: a closed window past the ceiling proves a copy or a declared loss. A journal that the watermark has passed records its ceiling, and its newer events wait for the bills or the confirmation.

**Cost.** That wait, during which reads are refused anyway. It reopened part of [bug 23](bug-023-copies-reuse-a-seq.md), whose entry says what remains.

**Tried.** Counting the time for which the process had owned its epoch mended all but `recover-absent`, where a killed host is just like an image.

**Tests.** `TestP1AWatermarkThatIsTooHighChangesNoEpochOrSeq`, and the audit, unchanged.
