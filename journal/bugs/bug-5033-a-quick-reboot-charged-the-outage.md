# Bug 5033: a quick reboot charged the outage

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A machine was back within 5 s, and its daemon sent an unanswered claim again, with the old boot's uptime. The journal took it for the new boot's.

**Cause.** The journal told an untracked event's boot by its time alone.

**Fix.** The fix of bug 3761, which goes by the uptime, had already ended it.

**Cost.** None that was measured.

**Tests.** `TestBug5033…`.
