# Bug 5561: after a recovery without bills, --from loses a passed host

**Area.** biller

**Found by.** A model that tested the fixes of bugs 5004 and 5009 on real processes.

**Showed.** The cutoff was turned on after the survivor went down, and the database was destroyed too. Its successor never billed a passed host's 100 units.

**Cause.** The survivor's record had no change of `--close-at`, which was read as none having been made.

**Fix.** If no cell can remember, a successor that has the flag takes the old database to have had it too, and is refused as in bug 5009.

**Cost.** A successor that is the first to use the flag is refused too, and must start once without it.

**What is left.** If the successor lacks the flag, nothing that survives shows the change.

**Test.** `TestBug5561AfterARecoveryWithoutBillsTheNewFlagShowsHowTheOldDatabaseMayHaveClosed`.
