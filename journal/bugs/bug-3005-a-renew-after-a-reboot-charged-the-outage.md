# Bug 3005: a renew after a plain reboot charged the outage

**Found by** a model that studied bug 2232.

**Showed.** A sandbox had no tracker. Its machine was off for an hour, and its daemon then renewed it with no wake. It ran for 2 s and was billed 31 s, or an hour if it had no lease, with no mark. A take or a dated stop did the same.

**Cause.** An untracked event names no boot. The journal knew of the reboot, and told the biller nothing.

**Fix.** [That event says when the machine went down](../1321-a-renew-says-when-its-machine-went-down.md).

**Tests.** `TestBug3005NoEventAfterARebootChargesTheOutage`, and the seeded `TestP9OnlyTimeForWhichTheMachineWasUpIsCharged`.
