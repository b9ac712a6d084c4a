# Bug 3981: a paused collector charged a cgroup for the pause

**Area.** collect

**Found by** a model that stopped the collector's process for 12 s.

**Showed.** A cgroup that emptied in the pause ran for 3.5 s and was billed 15.6, and no metric counted it. The collector knew of a pause only from a late scan, so it missed one of up to a third of the lease and 5 s more.

**Fix.** It reads the clock every second. An end that it finds after a gap of over 5 s has no date, and is charged up to the last renew.

**What is left.** A shorter pause is charged.

**Test.** `TestACgroupThatEndsInAPauseIsNotChargedForIt`.
