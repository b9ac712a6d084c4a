# Bug 2363: a forced exit charges a sandbox that had moved and ended

**Open.** Found by a model that tried other fixes from outside.

**Showed.** Another host adopted and reaped a tracker's sandbox. The first host's agent then exited with `--retire-on-exit=force`, before any `missing` note was saved. 2 s were billed as 8, or as 25 if the daemon had stopped first. Nothing was listed.

**Cause.** `forcedEnd` saves a `sign` with the reap, so the first host's stay seems to have gone on until the exit.

**Origin.** It came with the fix of bug 2015. That stays, since this costs at most a lease for a sandbox whose stop was not recorded, and that freed a whole outage for every sandbox. No fix has been tried.

**Test.** None yet.
