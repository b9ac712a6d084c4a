# A tracker's restart left time unbilled

**How it showed.** A restart with a much longer lease billed 6 s of 13. A daemon that was down before a reboot billed 4 of 13. Found by the review of release 0.2.0.

**Cause.** The first renew was timed by the new lease, though the listed event gave the old one. And a run that a reboot had ended got its reap with no renews before it.

**Fix.** The first renew is timed by the shorter lease. A run that the history has running is renewed up to `ended`, and then reaped. It costs nothing more.

**Tests.** "a much longer lease" and "a daemon that was down before the reboot" in `TestATrackerSavesOnlyWhatRan`.

**Area.** trackers
