# Bug 422: under an unchecked clock, a change just before a quick reboot was taken to be after it

**Showed.** Hosts were restored from images 2 s after their sandboxes had stopped, and were cut off. The time from an image to those stops went unbilled, or from the original's last landed event. A reboot within `--max-skew` did the same to a sandbox that had outlived its journal.

**Found by** a tester's fuzzer, in which 45 of 80 sandboxes were misbilled. A model traced it.

**Cause.** A lookup took any time within the skew of this boot's clock for one of this boot. A tracker then put it before the outage, for which it has only a second of steady time, and so did not see that the run had outlived the journal.

**Fix.** A time between the last sign of life and the start of the boot is from before the boot, as it is once the clock has been checked.

**Cost.** If the clock steps forward by under the skew before the journal opens, a change from the boot's first seconds is taken for one before it. A connected host already did so.

**Test.** `TestAStopJustBeforeAQuickRebootIsBilledThoughTheHostIsCutOff`.
