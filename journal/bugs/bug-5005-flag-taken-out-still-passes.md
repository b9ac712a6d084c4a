# Bug 5005: a window passes hosts after the flag was taken out

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** `--close-at cutoff` was tried and taken out within one window. That window later closed without a host, and charged 12.8 s for 1 s.

**Cause.** The cells merged changes by their times and kept the first, so each change had to begin at least a window after the last.

**Fix.** A change has a *round*. One of a higher round takes back those that begin no earlier, which no window can have closed by. Merging stays independent of order.

**Cost.** A field in the cell's record, so it needs level 4. At level 3 a change is put off as before.

**What failed.** A change that only took back another at first counted as the start of a new stretch, which switched off the check of a cut's late events for a while. `TestCutoffBills` found that in 1 of 120 new seeds.

**Test.** `TestBug5005AFlagThatIsTakenOutPassesNoHost`, `TestSeededTwinsCloseEachWindowAlike`. `TestBillsAtTheCutoffAreThoseOfTheNaiveRules` now takes changes back too.
