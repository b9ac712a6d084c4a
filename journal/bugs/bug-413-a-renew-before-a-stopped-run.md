# Bug 413: a renew just ahead of a slow clock went before the claim of a run that had stopped

**Showed.** A connected host's wall clock is 600 s slow. A sandbox is claimed, and reaped 3 s later. A renew races the reap, and is dated 8 s ahead of that clock. It was placed 589 s before the claim, and 3 s were billed as 592. Release 0.2.0 billed 3. The same followed a wake that was dated just before its hibernate.

**Found by** a tester, which is a model, with the promise check.

**Cause.** Such a time is taken for true unless that puts it before the take or stop that it follows. The list kept only a sandbox's last turn, and a renew does not follow from a stop, so nothing was compared. [Bug 353](bug-353-a-renew-before-its-take.md) had given this as a limit.

**Fix.** A stopped sandbox keeps when its run began (`running.Run`). A renew or reap is compared with that, just as it is while the sandbox runs. A late take lowers it, and a late stop from before it clears it, since an earlier run's renews may be as late.

**Cost.** A new JSON field in the file of sandboxes, whose version stays. A renew with a true time from an earlier run, which is as late as the clock is slow, now goes by that clock after the stop, as it already did before the stop.

**Limits.** A hibernate after a stop keeps its time, as it may be the late end of an earlier run. The list forgets a sandbox five minutes after its stop, and a renew is then like one of a name that it never had.

**Tests.** `TestP9ATimeJustAheadOfASlowClockDoesNotPrecedeARunThatHasStopped`. `TestP9ALateRenewOfARunThatHasStoppedKeepsItsTime` guards the other side.
