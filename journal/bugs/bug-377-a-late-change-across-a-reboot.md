# Bug 377: a change that was heard of only after a reboot was billed wrongly

**Showed.** In a fuzzer with real processes, quick reboots and changes up to 8 s late, 44 of 80 sandboxes were misbilled by over 0.1 vCPU-s, some by over 10.

**Found by** a tester's fuzzer. A model traced it.

**Causes.**

- A late stop took back two or more events, since one renew after a stop is not charged. But a lone wake, which the tracker had made after the boot, stayed in the journal's list. The reap at the next reboot then had it charged.
- A late take from before the boot was renewed through the outage.
- Under an unchecked clock, a late change was placed by the new boot's clock, and the earlier renews by the old one's ([bug 338](bug-338-a-late-change-by-an-earlier-clock.md)).
- The journal put an unchecked time on its present clock by a fresh reading, which wavers by microseconds. A renew that was said again could then go before the one that it was to take back.
- A stop after the journal's last sign of life was charged only up to that, where a tracker had assumed a reap.

**Fix.** A tracker takes back its own wake even if it is alone, and labels it so that a lookup can tell it from the daemon's. A run that a recorded take begins before the outage is ended there, and woken at the tracker's start. The journal converts by the spell's own offset. Before a stop within the last outage, the tracker saves a wake at its assumed reap.

**Cost.** Up to two more events for such a stop. If it was recorded only after a second reboot, all the time since the journal's last sign of life stayed unbilled. That was [bug 410](bug-410-a-late-stop-after-two-reboots.md).

**Tests.** `TestAStopJustBeforeAPowerCutIsChargedToItsOwnTimeThoughItIsRecordedAfterwards`, `TestALateStopTakesBackAWakeThatNoRenewHasFollowed`, `TestALateTakeFromBeforeARebootIsNotRenewedThroughTheOutage`, `TestALateStopTakesBackRenewsByAnUncheckedClockThatWavers` and `TestATrackerBillsChangesThatItHearsOfAfterAReboot`.
