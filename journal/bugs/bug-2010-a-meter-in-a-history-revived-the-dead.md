# Bug 2010: a meter in a history revived the dead

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A history had only an unconfirmed meter of a sandbox that had died. 2 s were billed as 22.

**Cause.** Any change but a take made the tracker take up the run that the journal listed.

**Fix.** A meter says nothing of a run, so `Alive` decides, as for a sandbox that the history leaves out.

**Cost.** None.

**Tests.** `TestBug2010…` in `host`.

**Area.** trackers
