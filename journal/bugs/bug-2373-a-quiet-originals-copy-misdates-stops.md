# Bug 2373: the copy of a quiet original misdates stops with no mark

**Open.** `TestAnImageOfAQuietHostMisdatesAStopWithNoMark` shows it.

**Found by** a model that tried other fixes from outside.

**Showed.** An original landed nothing after its backup. After a reboot, the restored journal dated a stop with no time at the backup, so 15 s were billed as 1.

**Cause.** Once a copy has its own epoch, it marks such a stop only if it has found events of another journal.

**Why it is open.** No fix has been tried. The journal could record with each reboot that it found that reboot as a copy.
