# Bug 2383: a disposable host's clone can need an operator

**Open.** `TestADisposableCloneStallsIfTheLogCannotShowWhatLanded` shows it.

**Found by** a model that read the simulator's checks.

**Showed.** A running machine with `--ack landed` is cloned. The clone connects after its original's events have left the log. An epoch then holds the watermark as `damaged` until its loss is declared, though such a host should need no operator.

**Cause.** Both machines gave the same names to different events. Only the log could show which have landed.

**Why it is open.** No fix was tried. Forgetting those events' ids could land them twice, and keeping the ids could confirm them falsely.
