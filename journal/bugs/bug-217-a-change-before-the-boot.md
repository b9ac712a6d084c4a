# Bug 217: a tracker took unsaved changes from before a reboot for this boot's

**How it showed.** A Go daemon died, a sandbox ended or was resized 11 s later, and the machine rebooted. 13.2 s were billed as 2, or the whole outage was charged. Found by a tester. It was never released.

**Cause.** The journal had died with the daemon, so no clock that it knew had shown the change's time. Until the clock was checked, a lookup took any such time within five minutes of the boot for this boot's.

**Fix.** A past time that this boot's clock has not shown is from before the boot. It cost nothing.

**Test.** `TestP9AChangeBetweenTheJournalsEndAndTheRebootIsFromBeforeTheBoot`.
