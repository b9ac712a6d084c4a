# Bug 940: `maybe_billed` for events from after the recovery

**Shows.** The black-box check's scenario `recover`, seed 61304, on an overloaded machine. The cell was recovered at 17:46:44. Bills then had 57 entries of `maybe_billed` for late events that happened after that. No amount was wrong.

**Cause.** Only a checkpoint recorded that the biller had met a new life. A biller that started again from an older checkpoint met that life anew, and took the windows that were closed by then for those of the earlier life.

**Fix.** The first commit from a new life stores the life in the table `cell_recoveries`, with how far the earlier lives had closed windows.

**Test.** `TestBug940ARestartAfterARecoveryListsOnlyMetersFromBeforeIt`.
