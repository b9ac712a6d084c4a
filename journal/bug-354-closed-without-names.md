# A cell that was destroyed just after a close left the bills unusable

**How it showed.** `TestEveryDiskOfACellIsDestroyedAndNoBillDiffersFromWhatRan` failed now and then on a busy machine: `cell recover --bills` said that the biller's record began after the survivor's watermark.

**Found by** that test. A model read its log.

**Cause.** A window was committed first, and the names of its events followed. If the cell ended in between, nobody could give them. A record counts only from its last gap, so one such window voided all of it.

**Fix.** A window, or a part of one, is committed in the same transaction as its names. If the cell has been recovered meanwhile, the biller reads again and closes nothing from the earlier life. A part that closed after a restart, before the earlier parts had been read again, had no names at all. It now adds its own to theirs.

**Cost.** Each close takes one more round trip to its cells, which was not measured again. [The hedged call](146-asking-for-names.md) is back, so a frozen replica adds 40 ms. That entry has what such a wait once cost in a failover. A window that a cell has sealed no longer closes while that cell is away.

**Rejected.** Committing the seqs and naming them at the recovery: the survivor lacks the last runs, and two copies of a journal have the same seqs. A limit on the wait would run out exactly when the cell is destroyed.

**Tests.** `TestP7EveryClosedWindowHasItsNamesThoughItsCellEnds` fails without the fix. No test has the part after a restart. `TestWindowsCloseWithoutTheirNamesAndARestartAsksAgain` asked for the bug. It is now `TestARestartAsksForTheNamesThatClosedWindowsLack`, with a cell that knows no such request. Three other tests held back checkpoints by a cell that gave no names, and now do so directly.
