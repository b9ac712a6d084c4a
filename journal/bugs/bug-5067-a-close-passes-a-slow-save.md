# Bug 5067: a close passed the save that it needed

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A late stop fell among saved renews, and the next save was slow. The window closed, the biller was killed and the cell destroyed. The sandbox was then listed as `not_retained`.

**Cause.** The book forgot that it needed saving when the save was made, and not when it was stored. So the window could extend the older checkpoint.

**Fix.** That of [bug 3841](bug-3841-a-late-event-made-a-close-wait.md) deleted the flag: the renews go with the window's own transcript. Where a window does need a save, its `Ending` says so, and it cannot pass that save.

**Tests.** `TestBug2263ALateChangeAmongSavedRenewsOutlivesItsCell` and `TestBillsAreTheSameWhenEachStartLoadsATranscript`.
