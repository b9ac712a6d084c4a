# Bug 2070: `host retire` said that a disk could be wiped, with saved events only there

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** An agent with `--retire-on-exit` restarted between `host list --names` and `host retire --from`, and went on as epoch 2. The command exited 0 for epoch 1, while 100 events were only on that disk.

**Cause.** For `HOST/EPOCH`, the command followed only branches. A journal that rejoins after its seal has no branch, and looks to the cell like a new one.

**Fix.** Every later epoch counts as being on the same disk, unless there is proof that it is not: the named epoch's agent was still running after it had enrolled. The first fix also passed an epoch that began in a copy, and a tester, a model, showed that a copy can be on the same machine. Another showed that an epoch which is open but away proves nothing, as it may be adopted while the command waits. A `damaged` epoch counts too. Recording each epoch's parent in the log was rejected, since a machine whose directory was emptied has no parent and would be wiped all the same.

**Cost.** Asking again about an epoch that has already been fenced, or that needs an adoption, exits 1 while a newer namesake runs. An epoch that is not connected beside a newer one is fenced up to 10 s later. Without that wait, a running agent that was just reconnecting made the command exit 1, as two tests showed in CI.

**Test.** `TestBug2070AListedHostThatHasRestartedSinceIsNotDone`, `TestBug2070OnlyARunningAgentShowsThatALaterEpochIsElsewhere` and `TestBug2070ADiskIsKeptWhileAnotherEpochMayBeOnIt`.
