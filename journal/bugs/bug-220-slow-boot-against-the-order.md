# Bug 220: after a slow boot, a change was dated after the next one

**How it showed.** A meter and a resize were unsaved at a power cut, and the host booted 25 s slow. 18.4 s was billed as 34. Found by a tester, in a seed that `TestATrackerBillsWhatRanThroughHardStarts` had been narrowed to leave out.

**Cause.** The new clock had shown the meter's time again, and a lookup takes the later reading. The tracker kept it, though the resize that followed could only be from before the boot.

**Fix.** A change that a lookup puts after the next of its sandbox goes by that one's clock, or by the clock before it, and is saved by a backfill.

**What cannot be fixed.** If a sandbox's last unsaved change has a time that both clocks showed, it may have happened on either side of the outage. The history, the journal and the clocks are the same in both cases. [The promises](../../docs/reference/limits.md) say so.

**Tests.** `TestATrackerKeepsItsHistoryInOrderThroughASlowBoot`, of whose 200 seeds 170 failed before, and `TestAChangeStaysBeforeALaterOneThatASlowClockDatedEarlier`. The test of hard starts left out every change before a boot that was under two minutes slow. It now has them, and only lengthens an outage that would give such a last change two readings.
