# Bug 372: a recovered cell waited for readers that it refused

**Partly fixed.**

**Showed.** After a recovery with a high `TIME`, a host returned with a backlog larger than the store. The store filled before the watermark was back at `TIME`, and nothing was billed.

**Found by** a tester, a model.

**Cause.** The cell refused every read until then, and retention waited for the readers.

**Fix and cost.** The refusal is needed only for answers about the present: the watermark, an open window, the list of windows, and the end of the log. Once a recovery is confirmed, the cell gives a stream or page that follows the log or ends at a cursor, and a sealed window's manifest. Each is what it would have given later, as a page has the watermark at its own cursor. The archiver goes on in the same way, unless it has no window yet. A biller's second reading that is refused for 5 s follows the log instead, and ends when it has found its events, or has passed a cursor at which the cell has shown its watermark.

**What remains.** If the survivor is far behind what the biller had closed, the biller reads those windows again, and registers a later cursor only with its next checkpoint, which comes with the first new window. So the windows between must fit the store. The author of the fix saw a 16 MiB store stall so, with 26 MB to land again. Registering the stream's cursor alone was considered and not built: a biller that restarted would find its stored cursor expired, and could not compare the resealed windows with what it billed. That comparison and the cursor need to be committed as it goes.

**Tests.** `TestAConfirmedRecoveryCanBeFollowedBeforeItsWatermarkIsBack` and `TestASecondReadingGoesOnWhileARecoveredCellIsBehind` fail without the fix. The tester's script passes, also with an archiver added, whose part has no other test. `TestABillerLetsARecoveredCellDropClosedWindowsThatItHasSealedAgain` shows what remains.
