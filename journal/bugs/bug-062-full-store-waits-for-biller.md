# A full store and its biller waited for each other

**How it showed.** A biller's outage filled the store. It caught up, and nothing was ever freed.

**Found by.** The review of release 0.2.0.

**Cause.** Retention follows the last checkpoint that holds nothing of an open window. Catching up had passed the end of the last closed window without saving, so no later checkpoint could serve, and the full cell sealed no more.

**Fix and cost.** If that checkpoint lags while the watermark stands, the biller goes back to it and saves as it passes the end of the last closed window. It does so after 3 s if a cell says that it is full, and otherwise after a minute. That costs one more reading of the stretch, during a stall.

**Tests.** `TestABillerThatCatchesUpLetsAFullCellFreeTheClosedWindows`.
