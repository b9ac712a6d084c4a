# Bug 2000: a second meter of one time was lost

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** Two different meters shared a time, and the agent restarted between them. The second was confirmed and never billed.

**Cause.** As for [bug 1150](bug-1150-a-history-decided-which-meter-came-first.md): each tracker decided which meter was first from those that it had been given.

**Fix.** [The journal compares the amounts](../610-which-meters-are-the-same.md), and gives the second meter its next id. A take or stop with other meters is now refused even if a history had it.

**Cost.** One more lookup for each meter that shares its time.

**Tests.** `TestBug2000…` in `host`, and `TestP9MetersOfOneTimeAreEachBilledOnce`.
