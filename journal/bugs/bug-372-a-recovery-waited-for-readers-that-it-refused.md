# Bug 372: a recovered cell waited for readers that it refused

**Showed.** After a recovery with a high `TIME`, a host returned with a backlog larger than the store. The store filled before the watermark was back at `TIME`, and nothing was billed.

**Found by** a tester, a model.

**Cause.** The cell refused every read until then, and retention waited for the readers.

**Fix and cost.** The refusal is needed only for answers about the present: the watermark, an open window, the list of windows, and the end of the log. Once a recovery is confirmed, the cell gives a stream or page that follows the log or ends at a cursor, and a sealed window's manifest. Each is what it would have given later, as a page has the watermark at its own cursor. The archiver goes on in the same way, unless it has no window yet. A biller's second reading that is refused for 5 s follows the log instead, and ends when it has found its events, or has passed a cursor at which the cell has shown its watermark.

**Second fix.** If the survivor was far behind what the biller had closed, the biller read those windows again, and registered a later cursor only with the checkpoint that followed the first new window. So the windows between had to fit the store: the author of the first fix saw a 16 MiB store stall so, with 26 MB to land again. Registering the stream's cursor alone was considered and not built, as a biller that restarted could not have compared the dropped windows with what it billed. Now the intake gives an empty slice each time that a cell in a new life has sealed closed windows again. The closer compares those, and moves that cell's cursor up to its first event of an open window. The next checkpoint has the disputes and the cursor together. It costs checkpoints of an unchanged book, at the usual rate, and no change of format.

**Limit.** A tester saw that with two hosts and a 16 MiB store, a recovery whose survivor is far behind still stalls as `store_full` if one host lands newer events before `--confirm`, since those pin the log. The runbook's [The store is full](../../docs/operating/runbook.md#the-store-is-full) has that limit.

**Tests.** `TestAConfirmedRecoveryCanBeFollowedBeforeItsWatermarkIsBack` and `TestASecondReadingGoesOnWhileARecoveredCellIsBehind` fail without the fix. The tester's script passes, also with an archiver added, whose part has no other test. `TestABillerLetsARecoveredCellDropClosedWindowsThatItHasSealedAgain` and `TestP7ARestartWhileACellSealsClosedWindowsAgainLosesNothing` are of the second fix. The first of them now waits for the cursor and not for 6 s, and goes on to restart the biller after the cell has dropped a disputed window. With real processes, 1,500 events of 20 kB landed again through a 16 MiB store, and billing went on.
