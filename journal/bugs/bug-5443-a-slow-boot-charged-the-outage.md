# Bug 5443: after a boot with a slow clock, the outage was charged

**Area.** agent

**Found by** a model that tested this release on real processes.

**Showed.** A machine booted with its clock an hour slow. A daemon with no tracker dated a renew before the agent had started, and sent it before the agent had reached its cell. The sandbox ran for 9 s, and 23 s were billed.

**Cause.** The list took any time from before both the last sign of life and the journal's opening for one of the earlier boot. So the renew got no `down`, although the journal had dated it by this boot's clock, and later shifted it into this boot.

**Fix.** For an event that this boot's clock has dated, the line is the boot's beginning.

**Tried.** A line that allowed for the skew revived a sandbox whose take was dated just before the boot. Moving the line only for a clock that is still behind at the opening missed one that resumes a few seconds before the last sign of life. Moving it only before the shift made a restart end a running sandbox, in seed 11 of `TestP1ToP8`.

**Cost.** None. If both boots have shown a time, only the event's uptime can tell them apart.

**Test.** `TestBug5443ASlowClockAfterABootChargesNoOutage`.
