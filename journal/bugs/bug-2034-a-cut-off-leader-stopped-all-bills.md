# Bug 2034: a leader that was cut off in a write stopped all bills

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** The leader's link to PostgreSQL went silent partway through a statement that stored provisional rows. The standby took over, and then closed no window for four minutes.

**Cause.** That transaction locks rows of `drafts` and not the head. Billers ended only the transactions that had changed the head, and no timeout of the server covers half a statement. The new leader's one writer waited for those rows, with every window behind it.

**Fix.** Provisional rows have left the writer; see [journal 620](../620-provisional-rows-leave-the-writer.md). A silent biller's transaction is now ended whichever of the three kinds it is: a commit, provisional rows, or staged lines. The same mistake was in the roster: removing an entry that its frozen owner had locked would have stalled each look for 5 s. It now skips a locked entry.

**What failed.** An earlier attempt only ended more transactions. Any other lock on `drafts` would still have stopped the bills.

**Cost.** None.

**Test.** `TestBug2034AStandbyGoesOnWhenItsLeaderStopsWhileStoringProvisionalRows`.
