# Bug 5443: after a boot with a slow clock, the outage was charged

**Area.** agent

**Found by** the black-box check, and then a model that tested this release on real processes.

**Showed.** A daemon dated a renew by a slow clock before its agent had started. The renew got no `down`, and the next event did: 23 s were charged for 9.

**Cause.** The list took every time from before the journal opened for the old boot's, if it was below the last sign of life. That sign was by a right clock, and the time by the slow one.

**Fix.** A time that the present boot's slow clock showed is of the old boot only if it is from before the present boot began.

**Cost.** None that was measured.

**Tests.** `TestBug5443…`.
