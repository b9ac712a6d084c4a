# Bug 6221: a stale mark frees a run that was recorded late

**Open.**

**Area.** trackers

**Found by** a model-run test of the fix of bug 5967, which caused it. 0.6.0 bills this rightly.

**Showed.** The clock stepped back, and a dead sandbox's name started again just before the daemon's list. The clock was put right, and the daemon recorded that start with its end. 0 s were charged for 12.7, and listed as `unwatched`.

**Cause.** The client took the start for an old one, as its wall time precedes the history's last change, and so marked the end as a clearing-up. The tracker always trusts that mark.

**Why it stays.** Undoing brings back bug 5967, which needs no wrong clock and is not listed. The likely fix is for the clients to compare the start's uptime, or for the tracker to ignore the mark after a take that is new. Neither was tried.

**Test.** `TestBug6221…` is expected to fail.
