# Bug 617: `cell recover --bills` did not say that the survivor's release was too old

**Showed.** The survivor's disk was from before `cell upgrade`, and it was started on release 0.3. The bills were of level 2, so the command failed with `json: unknown field "level"`. An operator could take the bills for unusable, and confirm the recovery without them.

**Fix.** The command compares the level that the survivor states with that of the bills, and says to upgrade that replica.

**Test.** `TestP7ARecoveredCellRegainsItsLevel`.
