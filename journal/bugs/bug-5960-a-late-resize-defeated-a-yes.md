# Bug 5960: after a late resize, a yes no longer overruled a wrong list

**Area.** trackers

**Found by** a model-run test of the fix of bug 5924, which had caused it. It was never released.

**Showed.** A daemon's list wrongly left a sandbox out. It recorded a resize from its absence, and then said yes. 5 s were charged for 20.5.

**Cause.** A yes overruled an assumed end only if the sandbox's last change was of the history. The resize's own note had hidden that, until the end was assumed again after it.

**Fix.** An assumed end gives way whichever change the sandbox ran under.

**Cost.** None.

**Test.** `TestBug5960…`.
