# Bug 372: a recovered cell waited for readers that it refused

**Showed.** After a recovery with a high `TIME`, a host returned with a backlog larger than the store. The store filled before the watermark was back at `TIME`, and nothing was billed.

**Found by** a tester, a model.

**Cause.** The cell refused every read until then, and retention waited for the readers.

**Fix and cost.** The refusal is needed only for answers about the present: the watermark, an open window, the list of windows, and the end of the log. Once a recovery is confirmed, the cell gives a stream or page that follows the log or ends at a cursor, and a sealed window's manifest. Each is what it would have given later, as a page has the watermark at its own cursor. The archiver goes on in the same way, unless it has no window yet. A biller's second reading that is refused for 5 s follows the log instead, and ends when it has found its events, or has passed a cursor at which the cell has shown its watermark.

**Tests.** `TestAConfirmedRecoveryCanBeFollowedBeforeItsWatermarkIsBack` and `TestASecondReadingGoesOnWhileARecoveredCellIsBehind` fail without the fix. The tester's script passes, also with an archiver added, whose part has no other test.
