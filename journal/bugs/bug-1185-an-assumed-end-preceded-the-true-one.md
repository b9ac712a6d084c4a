# Bug 1185: an assumed end preceded the true one

**Found by.** The black-box check.

**Showed.** In the black-box scenario `daemons`, seed 731324, a sandbox lost 4.2 s with nothing listed. Its daemon had been down for over a lease and left the sandbox out of its history. The sandbox ended just as the next tracker started.

**Cause.** The tracker dated the assumed reap at its own beginning, before it had asked `Alive`. The true stop then followed a doubt, so rule 12 made the whole absence free. A resize in that interval did the same.

**Fix.** An assumed reap is dated after the daemon's no, as a `missing` note is. Go and the agent share that code. If a new stop has been recorded meanwhile, nothing is assumed. If a new take has, the reap goes just before the take.

**What failed.** Moving the date alone lost the run of a take that had happened before the reap and was recorded after it. Such a take or resize now gets a `heard` note behind the reap. It also gets a renew, because the journal's list would otherwise lack the sandbox until its next one.

**Cost.** A note and a renew for each change that happens while a tracker starts.

**Still so.** A stop that is dated after the no contradicts it, and counts only within a lease of the last renew.

**Tests.** Without the fix, `TestBug1185AChangeWhileTheTrackerStartsIsBilledFromItsOwnTime` bills 90.25 s as 0, and `TestBug1185AChangeBetweenThePartsOfAHistoryIsBilledFromItsOwnTime` bills 1.2 s as 0.6.
