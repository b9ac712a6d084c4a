# Bug 461: a stop by a fast clock just before a quick reboot was billed up to that clock's time

**Showed.** A cut-off host's clock stepped 20 minutes ahead. A sandbox stopped just after the journal's last sign of life, the host rebooted at once, and its clock was set right. When the tracker heard of the stop, 10 s were billed as 1,203.

**Found by** a tester's fuzzer, as the author of the fix of [bug 443](bug-443-a-late-meter-bills-a-sleep.md) ran it. It showed without that fix too.

**Cause.** Since the fix of [bug 422](bug-422-a-change-just-before-a-quick-reboot.md), a lookup gave such a time unchanged, as one from before the boot. But the last sign of life is by the journal's clock, which had not followed the step. So the run seemed to have outlived the journal by 20 minutes.

**Fix.** The lookup takes the step off, if the earlier boot's last wall clock was ahead and the result is not before the last sign of life. That costs nothing.

**Test.** `TestAStopByAFastClockJustBeforeAQuickRebootIsBilledToItsTrueTime`.
