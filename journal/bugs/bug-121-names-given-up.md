# The biller gave up on a window's names after ten seconds

**How it showed.** A cell left one request for names unanswered. Those windows had none for good, so a recovery from before them could not use `--bills`.

**Found by** the review of release 0.2.0, by a model, as a suspicion.

**Cause.** A timeout was taken as final.

**Fix and cost.** It asks again for as long as the cell is away. Checkpoints wait meanwhile, and windows do not. A cell that is destroyed between a close and its answer still leaves that window with no names, and its recovery goes without the bills.

**Test.** `TestACellThatWasAwayAfterACloseIsAskedForTheNamesAgain`.
