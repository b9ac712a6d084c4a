# Bug 505: `bills --to` vouched for a period with a declared loss

**Showed.** A period that was short by a lost host's usage printed with exit status 0 and nothing on stderr. Only `--windows` had the loss.

**Fix.** Every listing notes on stderr the losses and unresolved entries of its range. That includes an entry which a later window recorded about a window in the range. A follower's range begins at the window of its last rows, so that a poll does not read the whole history or repeat an old loss for ever. The exit status stays 0, since the rows are final.

**Tests.** `TestEveryListingSaysThatItsRangeHasALossOrSomethingUnresolved`. Tests that parse joined output now drop the notes with `testkit.WithoutNotes`.

**Metrics.** The biller also counts losses, unresolved entries by reason, `lapsed`, `ignored` and `unsized`. `plimsoll_biller_unresolved_total` keeps no label, as one would split existing alerts. `PlimsollBillHasLoss` also uses the time of the last loss, read from the database at a start, so a biller that dies just after the close still raises it. Tests: `TestEachFindingOfAWindowHasAMetric`, `TestEachLossNamesItsHostCellAndReason`, and the alerts' own.
