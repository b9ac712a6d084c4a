# Bug 284: a restart between a late stop and a late wake left the old size

**Showed.** A renew overtook a pause and a smaller wake. The daemon recorded the pause and restarted, and 83.7 vCPU-s were billed as 144.9.

**Found by** a tester.

**Cause.** The fix of bug 170 kept the times of overtaking renews only in the tracker's memory, and a stopped sandbox is not listed.

**Fix.** The journal remembers the last renew that overtook a stop, until an event as late comes, and [the list gives it](bug-310-a-late-wake-with-a-short-history.md). The next tracker repairs from there back to the take, also if the last was killed between the wake and its repairs.

**Cost.** Such a sandbox stays in the table and in the file `running` for a day, not five minutes. A full table drops it first. Nothing is repaired then, which [bug 269](bug-269-a-late-stop-kept-its-renews.md) has among its open cases. Part of the time from the take to that renew then has the old size, or is not charged if [the renews were taken back](bug-269-a-late-stop-kept-its-renews.md).

**Test.** `TestATrackerTakesBackTheRenewsThatOvertookAStop`, in which the daemon is killed at any point. The first fix also repaired nothing after a reboot whose clock was unchecked: `TestALateTakeIsRepairedAfterARebootWhoseClockIsUnchecked`.
