# Bug 940: `maybe_billed` for events from after the recovery (open)

**Shows.** The black-box check's scenario `recover`, seed 61304, on an overloaded machine. The cell was recovered at 17:46:44. Bills then had 57 entries of `maybe_billed` for late events that happened after that. No amount was wrong.

**Likely cause**, from reading `noteLife` in `biller/core`. Only a checkpoint records that the biller has met a new life. A biller that starts again from an older checkpoint meets that life anew, and takes the windows that are closed by then for those of the earlier life. That can only add entries. The commit of the new life's first window should record the life.

**Test.** None yet.
