# Bug 151: a boot that dated nothing moved an earlier one

**How it showed.** A cut-off host booted with a wrong clock, saved nothing, and booted again. Right stamps of the boot before it were shifted to fit before that clock. Found by the author of the fix of bug 111, in fresh seeds of the simulation.

**Cause.** Only the first clock of such a boot was left out of the evidence.

**Fix.** Clocks that dated nothing count only within their own boot.

**Tests.** `TestP9ABootThatDatedNothingMovesNoEarlierOne`.
