# Bug 752: a right clock that only a daemon read is not believed

**Showed.** A cut-off host booted with a clock that was an hour slow. The clock was set right just before the power failed, and the journal did not record the step. A daemon had read the right clock, and sent that time with its uptime in the next boot. The event landed 0.7 s after it happened, marked `clock_fault`. The error can be as long as the outage.

**Cause.** A time with an uptime is put on the clock that the journal knows for that boot. That boot is lost and its known clock was wrong, so the event is shifted with the boot's estimate. Release 0.3.0 has no uptimes.

**Why it is open.** Ignoring the uptime would misdate the opposite case, in which a right clock goes wrong just before the power fails. The daemon's reading should become a stretch of the wall clock, which the choice of shifts already knows how to weigh. An append would then rewrite the history of an earlier boot, and one bad uptime could move that whole boot. That needs a design and many seeds.

**Test.** `TestP9ALostBootGoesByARightClockThatOnlyADaemonRead` is marked as a known bug. The simulation has no excuse for this case, so a rare seed of `TestBoots` fails with "P5: ... is moved ..., though the watermark had not passed it".

## Closed

If no clock that the journal saw in the lost boot can have been right, and the daemon's can, the whole boot now goes by the daemon's clock. A reading thus replaces only a blind estimate, so a right clock that went wrong at the end moves nothing. If the boot has been shifted before the event arrives, the event follows that shift to keep its durations. Either way it is marked `guessed`. See [370](../370-one-rule-for-callers-times.md).
