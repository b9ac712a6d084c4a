# Bug 304: a tracker's re-dated change landed twice

**Showed.** A meter was recorded while the agent was down and the wall clock was wrong. The clock came back, so the tracker saved it at its true time. An image of the journal, cut off, was then given the same change, saved it at the wrong clock's time, and landed it again. So it did for a change at its first time, if the daemon had changed its lease.

**Found by** the author of the fix for [266](bug-266-reused-id-is-dropped.md), which brought in the first case and named it as a cost. The second was older, and was found by a reread for this fix.

**Cause.** Two own times under one id, or two contents, were taken to show two events. A connected journal answers `id_conflict`, which a tracker takes for "already saved". A cut-off one had no such step.

**Fix.** A tracker's id is made from its change's time, and it now says so with each append: by its context in Go, and by a header over HTTP. The journal then records the time as it does a stamp, which contradicts no other. A recall also takes a saved meter for a repeat if only its lease differs from the landed one's.

**Cost.** One header, which an older agent ignores. A recall that meets such an id walks the backlog.

**What remains.** A renew with no meter and another lease lands from both, since the later renews count on that lease. With `--local-ids` the cell has no id for a re-dated change, which `docs/promises.md` lists.

**Tests.** `TestP1AChangeThatIsGivenAgainToACutOffImageLandsOnce`, and `test_a_retry_of_a_change_may_give_another_time` for Python.

**Still open.** `TestP1AResizeThatIsGivenAgainToACutOffImageWithAnotherLeaseLandsOnce` shows the renew that lands from both. No fix has been tried.
