# Bug 110: the simulation did not hold times to the truth

This entry is about times. The checks of ids and of an unrecoverable cell are not in it.

**How it showed.** The simulation passed with bugs 9, 11 and 14 in place. Found by the review of release 0.2.0.

**Cause.** Only the journal's own stamps were held to true time. `mayBeShifted`, `asLanded` and `cellLeeway` excused more than nothing can detect.

**Fix.** `dated.go` holds each hold and caller's time to when it was read, and two stamps of one clock to within 0.5 s of the time between them. `TestP9` adds daemons that append late. A story's first time is always its daemon's, and a frozen cell is excused only if every replica was frozen, or its members changed.

A caller's time is excused in these cases, in each of which another true history leaves the same events and readings:

- Two clocks of the host showed it. The later reading must be taken, unless the time is more than a second ahead of the present clock, and so is no reading of that.
- A wrong clock came and went between two of the journal's looks, which are half a second apart.
- The disk was full or damaged, and has no record of the wrong clock.

**Not done.** Durations are not checked in a lost boot of a copied journal, where [bug 154](bug-154-two-copies-date-a-lost-boot.md) makes them wrong. The audit's scenario `clocks` steps the agents' wall clocks, and found [bug 222](bug-222-a-late-reading-pulled-the-kept-time.md). It reboots no host and leaves the daemons' and replicas' clocks right; `e2e/clocktest` reboots real hosts and replicas with wrong ones, and the tests of `host` give one to a tracker.
