# Bug 451: a cut-off image moved a real stop that had a meter's time

**Showed.** A last meter and the end were both dated 4.5 s, and only a cut-off image heard of them. The reap landed at the original's last renew, and 36.0 vCPU-s were billed as 48.0.

**Found by** a tester.

**Cause.** A stop with no values, at the time of the sandbox's last event from before the reboot, was taken for one that is only assumed. The recall moves those.

**Fix.** Such a stop stays where it is if its id shows it to be a change that a daemon gave its tracker.

**Cost.** None.

**Test.** `TestARecallMovesNoRealStopThatHasAMetersTime`.
