# Bug 1176: a future time can be marked as guessed needlessly

**Was open.** `TestAFutureTimeIsMarkedNeedlesslyIfItsRightClockIsCheckedLate` shows it.

**Found by** the simulator.

**Showed.** In seed 70180 of `TestBoots`, a caller dated a renew 6.5 s ahead, just after a reboot. The renew was rightly billed at the time of its append. But it was marked as guessed, though every clock of the host had been right.

**Cause.** The host had booted before it enrolled, so some of its clocks were never checked, and its events are judged again as they ship. That judgement needs the time of the append. A record of an unchecked clock may have a caller's reading in place of that time, so the judgement uses the time at which the clock was last checked. By then the caller's time was no longer in the future, and so seemed as if it could have been true.

**Why it is open.** A record does not say whether its time is that of the append. Assuming so could remove a mark that is needed. The fix is a flag in the record.

**How it ended.** Fixed. A record now has a flag that says that its time is that of the append. The test is `TestAFutureTimeIsNotMarkedThoughItsRightClockIsCheckedLate`.
