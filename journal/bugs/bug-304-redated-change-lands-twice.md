# Bug 304: a tracker's re-dated change landed twice (a limit with no tracker)

**Showed.** A meter was recorded while the agent was down and the wall clock was wrong. The clock came back, so the tracker saved it at its true time. An image of the journal, cut off, was then given the same change, saved it at the wrong clock's time, and landed it again. So it did for a change at its first time, if the daemon had changed its lease.

**Found by** the author of the fix for [266](bug-266-reused-id-is-dropped.md), which brought in the first case and named it as a cost. The second was older, and was found by a reread for this fix.

**Cause.** Two own times under one id, or two contents, were taken to show two events. A connected journal answers `id_conflict`, which a tracker takes for "already saved". A cut-off one had no such step.

**Fix.** A tracker's id is made from its change's time, and it now says so with each append: by its context in Go, and by a header over HTTP. The journal then records the time as it does a stamp, which contradicts no other. A recall also takes a saved meter for a repeat if only its lease differs from the landed one's.

**Cost.** One header, which an older agent ignores. A recall that meets such an id walks the backlog.

**What that left.** A take or a renew with no meter and another lease landed from both, since the later renews count on that lease. With `--local-ids` the cell has no id for a re-dated change, which `docs/promises.md` lists.

**Tests.** `TestP1AChangeThatIsGivenAgainToACutOffImageLandsOnce`, and `test_a_retry_of_a_change_may_give_another_time` for Python.

**The second fix.** A recall now leaves such a retry out if the landed lease is as long, or reaches the sandbox's next stop or event with a lease (`leases.go`). A tracker that saves a change from before its start renews it within a third of the last tracker's lease, so that this holds. That costs one early renew, and only if the lease has grown. `TestP1AResizeThatIsGivenAgainToACutOffImageWithAnotherLeaseLandsOnce` shows it.

**Still open.** If the landed lease ends sooner, leaving the retry out would leave time unbilled, so it lands. That takes an original that cut its lease to under a third after the image, a sandbox list with no lease, a tracker's own renew, or a daemon with no tracker. `TestP1AResizeThatIsGivenAgainAfterItsOriginalHasCutItsLeaseLandsOnce` shows the first, and `TestP1ATakeWithNoTrackerThatIsGivenAgainWithALongerLeaseLandsOnce` the last.

**Undone.** While its journal was cut off, a tracker saved a renew of the same time and terms with each such change, so that no later event counted on the change's own lease. The resize then landed once. But the renew outlived a change that the recall left out, and billed a lease if a wrong clock had dated it ([bug 434](bug-434-the-spare-renew-bills-a-lease.md)).

**Tried.** A renew 0.1 s after every change from before a tracker's start would cover any lease of a tracker's. It added a renew to ordinary restarts and moved all the later ones, which three tests of the tracker's events refuse.

**Release 0.4.** A tracked retry is left out whatever its lease. With no tracker the repeat is a limit, and `TestP1ATakeWithNoTrackerThatIsGivenAgainWithALongerLeaseIsBilledOnce` shows that it bills nothing.

**Ended in 0.4 for trackers.** A tracked event's lease is no part of a retry's content, so the resize lands once. See [315](../315-a-tracker-that-only-states-facts.md).
