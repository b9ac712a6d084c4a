# Bug 5321: an end as of now charged an absence if it waited for the next tracker

**Area.** trackers

**Found by** a model, in reasoning about its own fix. Only a test in simulated time has shown it.

**Showed.** As in bug 5032, but the agent was down when the daemon recorded the end. A daemon that crashed before that end was confirmed had the same result.

**Cause.** The end then came in a history, where it looked like any dated stop. The start's `heard` note overruled the earlier assumed end.

**Fix.** The journal's table still has the stopped sandbox, with the times of its last change and of its first assumed reap. A new tracker reads those. A stop that is dated after that reap, with no change, name or yes between, gets the `missing` note of bug 5032. A reap that only a resumption has made does not count (bug 5320).

The clients dropped a waiting yes when a stop followed it. They now keep the first yes for a sandbox that the daemon's list left out, since that yes is what makes the stop count.

**Cost.** None that was measured.

**Rejected, and what is left.** A `missing` note at every assumed end would keep a later start from overruling a wrong list. The table keeps such a sandbox for a day, among at least 4,096 stopped ones. If it forgets this one before the end is saved, the absence is still charged.

**Tests.** `TestBug5321…`, and `bug 5321` in each client.
