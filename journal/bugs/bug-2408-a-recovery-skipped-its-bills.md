# Bug 2408: a recovery could be confirmed with step 5 left out

**Found by.** It was a known limit.

**Showed.** With no `--bills`, too low a `--watermark` went uncorrected, a dropped cell took hosts again, a cell could fall back a level, and a cloned host's events could land in closed windows.

**Cause.** `--confirm` could not tell a forgotten step from a database that cannot be used.

**Fix.** If the survivor knows of a reader that has closed windows, `--confirm` is refused until the bills are given, or `--no-bills` is. A cell with no such reader has no bills to give. The first version failed its test now and then on a busy machine: a `--confirm` that came before the new life's first entry was applied passed every check, the older ones too. It now waits for that entry.

**Cost.** A recovery without bills needs one more flag. A survivor from before the biller's first closed window is not asked.

**Test.** `TestBug2408ARecoveryOfABilledCellIsNotConfirmedWithoutItsBillsByMistake`.
