# Bug 2246: one passing no at a tracker's start frees the daemon's absence (open)

**Found by** a model that tested the fix of bug 2242 from outside. In Go, that fix caused it. Python and TypeScript also ask first, and were not tried.

**Showed.** A daemon was away for over a lease, and filled the map behind `Alive` 0.3 s after it called `Track`. A sandbox that the history had running was billed 0 s for 38.3, though its dated end followed at once. Release 0.4.0 bills it in full.

**Cause.** A yes or a dated stop overrules a no only within the lease of the last renew, which had lapsed.

**Why it is open.** No fix has been tried, and no test shows it. The tracker could hold back the first no for a sandbox of the history.
