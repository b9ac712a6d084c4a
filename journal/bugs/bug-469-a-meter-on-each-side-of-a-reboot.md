# Bug 469: a meter on each side of a reboot has a late stop wake a run before its reap

**Showed.** A cut-off image had its original's meter from 7.3 s in its history, and reaped the run there. It saved another meter after the boot, and then heard of the end from 14.5 s. 116 vCPU-s were billed as 104 in Go, and 107 in Python.

**Found by** a tester, who was trying the fix of bug 462. Before that fix they were billed as 113.

**Cause.** That of [bug 458](bug-458-a-wake-before-a-meters-reap.md): the tracker does not keep the time of its own reap. The fix of 462 falls back to the last take or stop, which is before that reap.

**Not fixed,** and no fix was tried. Undoing 462's would bill 102 with only the later meter, which is the likelier input.

**Test.** It has none of its own. That of bug 458 shows the same cause.

**Area.** trackers
