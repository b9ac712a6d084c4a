# Bug 172: a sandbox was ended by the reboot before it began

**How it showed.** A rebooted host's sync failed, it learned the time, and its agent was restarted. The event of that sync was found, and its sandbox listed as ended by the reboot. Found by the author of the fix of bug 111, in fresh seeds of the simulation.

**Cause.** The failed journal deleted its spells, and could write no mark. Nothing then said of which boot the record was.

**Fix.** A journal that has failed leaves the file of spells to the next start.

**Tests.** `TestP9AClaimWhoseSyncFailedIsNotEndedByTheRebootBeforeIt`.
