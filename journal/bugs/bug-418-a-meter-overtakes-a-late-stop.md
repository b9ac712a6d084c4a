# Bug 418: a meter that overtook a late stop kept all the renews after that stop

**Showed.** A sandbox of 8 vCPUs died at 5.5 s. A poller's meter was recorded at 6 s, and the stop at 16 s. 44 vCPU-s were billed as 108.

**Found by** a tester.

**Cause.** A stop that was dated before the sandbox's latest change was taken to be of an earlier run, and took nothing back. In a history, a saved meter after the stop had the same effect, and also kept the lookup from giving what had overtaken it.

**Fix.** Only a later take or stop shows that. The meter's lease is taken back with the renews', and its amounts stay.

**Cost.** If meters at uneven times overtake a stop for over 5 minutes, only those of the last 5 minutes or 64 strides are known, with the renews among them. After a restart the limit is what a lookup gives, which is now 4,096 strides in place of 64, as under [bug 269](bug-269-a-late-stop-kept-its-renews.md).

**Test.** `TestALateStopTakesBackTheRenewsThatFollowMetersWhichOvertookIt`.
