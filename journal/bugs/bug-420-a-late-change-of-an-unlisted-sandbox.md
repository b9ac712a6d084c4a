# Bug 420: a late change of a sandbox that the list had dropped made the tracker forget its own renews

**Showed.** A tracker ran 20,000 sandboxes, and heard of some resizes 25 s late. For the share that the list had dropped, 60 vCPU-s were billed as 198.

**Found by** a tester.

**Cause.** The journal listed such a sandbox again with the late change's time, having forgotten the later renews. The tracker compared that with its last renew, took the difference for a corrected clock, and dropped the times that it had to repair.

**Fix.** A listed time that is the change's own shows that the change was not corrected. That costs nothing.

**Test.** `TestALateResizeOfASandboxThatTheListHadDroppedIsRepaired`, whose list is made to give that time.
