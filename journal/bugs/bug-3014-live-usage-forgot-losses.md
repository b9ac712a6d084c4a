# Bug 3014: live usage forgot losses

**Showed.** After `--lost-cell`, open windows showed no loss. A biller that restarted while a cell was down had neither its name nor its losses.

**Cause.** Both came only from cells that answered.

**Fix.** The name comes from `--store`, a lost cell from the pin, and each declared loss and drop is stored as it is read.

**Test.** `TestBug2289And3014ADestroyedCellsUnsealedUsageIsBilledAndItsLossShown`, `TestBug3014ASilentCellIsKnownByItsNameAndKeepsItsLosses`, `TestBug3014ACellThatIsDownKeepsItsDropsAcrossARestart`.
