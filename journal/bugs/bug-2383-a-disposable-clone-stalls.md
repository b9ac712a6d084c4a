# Bug 2383: a disposable host's clone can need an operator

**Open.** `TestADisposableCloneStallsIfTheLogCannotShowWhatLanded` shows it.

**Found by** a model that read the simulator's checks.

**Showed.** A running machine with `--ack landed` is cloned. The clone connects after its original's events have left the log. An epoch then holds the watermark as `damaged` until its loss is declared, though such a host should need no operator.

**Cause.** Both machines gave the same names to different events. Only the log could show which have landed.

**Why it is open.** Forgetting those events' ids could land them twice, and keeping the ids would confirm a retry falsely once the debt was gone. So a fix has three parts: the journal refuses their retries for as long as it has their ids, its hello says so, and the leader then drops the debt, which marks the bill. That adds rules to copies, for a stall that takes an absence longer than `--retain` and ends with one command. It was not built.
