# Bug 5106: a cell that lagged made every close wait for a save

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** With one of two cells steadily 18 s behind, every close waited for the whole state to be saved.

**Cause.** The biller stopped writing its transcript once the newest time of any cell was 10 s past the book's window, which it took for a backlog. The recorder then overflowed.

**Fix.** That rule went when [the transcript was abridged](../1740-the-transcript-is-abridged.md). It is now given up only when a save would be shorter.

**Test.** `TestBug5106ACellThatLagsMakesNoCloseWaitForASave`, which fails on 0.6.0.
