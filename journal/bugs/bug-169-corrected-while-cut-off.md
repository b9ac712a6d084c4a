# Bug 169: a tracker renewed from a clock that had since been corrected

**How it showed.** A host booted 42 s slow and cut off. NTP corrected it, and the daemon restarted. 4.2 s was billed as 36.2. Found by a tester.

**Cause.** That of [bug 167](bug-167-list-mixed-two-clocks.md): the listed event was by the first clock, and the list's time by the second.

**Fix.** The table remembers which clock gave each time, and the list puts it on the present one.

**Tests.** `TestATrackerBillsWhatRanThroughHardStarts`.
