# Bug 321: bug 161 remained for a sandbox that had stopped and run again since the image

**Showed.** On an image that booted cut off, 17.5 s were billed as 1.0.

**Found by** a tester.

**Cause.** The history began with a take of a listed sandbox, so the tracker reaped the listed run at its last event. The recall moves only a stop that is dated at an outage, and only a sandbox's first.

**Fix.** Such a run is reaped when its machine went down, as is one that the history leaves out. The recall considers every such stop of a sandbox.

**Cost.** After a real power cut, that run is charged to the outage, within its last lease.

**Test.** `TestAnImageTakesBackNothingOfASandboxThatRanAgainSince`.
