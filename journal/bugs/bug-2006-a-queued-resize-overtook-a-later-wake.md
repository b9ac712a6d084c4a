# Bug 2006: a queued resize overtook a later wake

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A history began with a resize, a hibernate and a wake. The resize was saved last or never, and 146 vCPU-seconds were billed as 1,091.

**Cause.** A take in a history removed the run that the journal listed, unless a stop came first of all. The resize then lay in no run.

**Fix.** The listed run stays whenever the changes before the take belong to it.

**Cost.** None.

**Tests.** `TestBug2006…` in `host`.

**Area.** trackers
