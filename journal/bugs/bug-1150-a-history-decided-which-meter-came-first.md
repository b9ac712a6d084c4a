# Bug 1150: a history decided which meter of one time came first

**Found by.** A model that was fixing bug 1085.

**Showed.** A tracker saved a meter of 1 call. The next tracker's history had only an unsaved meter of 10 calls, with the same sandbox and time, and those 10 were dropped with no error. A history with both saved meters in reverse order billed the 1 twice, and so did a cut-off image.

**Cause.** The first meter of a time has an id without its amounts. Each tracker decided which was first from the meters that it had been given, and the journal did not compare a history's content.

**Fix.** [The journal decides](../610-which-meters-are-the-same.md), for meters and for resizes. An image looks for both ids among its original's events.

**What failed.** A first fix had the tracker send such a meter a second time, which let later changes overtake it and left resizes out.

**Cost.** One more lookup for each meter that shares its time.

**What is left.** The order still decides between two resizes of one time that give sets, for an earlier release's meter whose event has left the disk, and for a cut-off image that a peer adopts.

**Tests.** `TestBug1150…` and `TestBug2000…` in `host`, and `TestP9MetersOfOneTimeAreEachBilledOnce` with two planted bugs. Two tests that expected `id_conflict` for such a meter after a restart now expect both meters to be saved once.
