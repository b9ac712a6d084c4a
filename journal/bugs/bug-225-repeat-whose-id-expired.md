# Bug 225: a retry that was saved while cut off landed twice once its own id had expired

**Showed.** A restored journal stayed away for longer than `--max-late`, and 100 was billed as 200.

**Found by** a tester.

**Cause.** The recall found repeats only among the journal's ids, which expire whether or not their events have landed.

**Fix.** A journal that has forgotten any id also walks its waiting events, and looks each up among the ids that it has just read. Those do not expire until the reading ends.

**Cost.** One pass over the backlog for each recall. An adopter of such a journal writes the recalled ids to its disk; on a full disk it cannot, and misses these repeats.

**Test.** `TestP1ARepeatIsFoundThoughItsOwnIDHasExpired`.
