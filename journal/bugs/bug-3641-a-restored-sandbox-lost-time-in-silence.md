# Bug 3641: a sandbox that was restored with no wake lost time in silence

**Showed.** A sandbox with no tracker and no lease was restored after a reboot, and first renewed 50 minutes later. That time was free, with no mark.

**Cause.** A `down` cuts everything up to its event. The mark waited until the machine had been up for an hour, and never came after a forced exit.

**Fix.** Only a take says when a sandbox was restored. A renew or stop with a `down` is always marked.

**Test.** `TestBug3641ASandboxThatIsRestoredWithNoWakeIsMarked`.
