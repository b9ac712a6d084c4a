# Bug 5920: after a quick reboot, a backfilled renew made its lease free

**Area.** agent

**Found by** a model-run test on real processes. 0.6.0 has it too.

**Showed.** A machine was off for 2 s. Its daemon backfilled the missed renews, as the manual says. The last one got `down` and a mark, and 11 s were charged for 21.

**Cause.** Any time in the `--max-skew` before a boot was taken for that boot's. That margin is for a caller's wall clock, and a backfill's times are the journal's own.

**Fix.** Under a checked clock, a backfilled event from before the boot is saved as one of the earlier boot, as an event with that boot's uptime is.

**Cost.** None.

**Test.** `TestBug5920…`.
