# Bug 303: a clock that was checked after a failed sync was unchecked again after a reboot

**Showed.** In seed 7210428 of `TestP9`, a sync failed, the host's slow clock was set right, and the journal learned the time. After a reboot, a caller's time from the right clock was moved by the guess for a lost boot. In the test that is a minute early.

**Found by** fresh seeds of the simulation.

**Cause.** Since [bug 256](bug-256-wrong-clock-after-a-failed-sync.md), a failed journal saves what the wall clock has shown whenever `noteWall` sees a change. A shift checks those stretches itself, so `noteWall` saw none, and the verdict was never written.

**Fix.** A shift in a failed journal marks them as new. The errors that it has measured for its own boot are saved with them: without those, confirmed stamps were dated by a guess after the reboot too.

That made a state common which only a crash had left: a shift that is chosen and not yet made. In seed 7402295, a start then replayed a slow clock's events by the floor's time, and a sandbox lost its `ended`. They are now replayed as they were first noted, as `TestP9ASandboxStaysEndedThroughARestartBeforeItsShift` shows.

**Limit.** A disk whose syncs go on failing can lose that write in a power cut.

**Ruled out.** The check was first suspected, as if the boot had never learned the time. Allowing for that did not make the seed pass, and was taken back.

**Tests.** `TestP9AClockThatIsCheckedAfterAFailedSyncStaysChecked` and `TestP9AnErrorThatIsLearnedAfterAFailedSyncOutlivesAReboot`, and the seed passes.
