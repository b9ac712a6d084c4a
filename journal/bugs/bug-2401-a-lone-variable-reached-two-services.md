# Bug 2401: a lone `PLIMSOLL_RETAIN` reached both the store and the archiver

**Found by.** It was a known limit since bug 506.

**Showed.** `PLIMSOLL_RETAIN=48h`, meant for the archiver, made a replica keep 2 days in place of 35. `PLIMSOLL_MAX_BYTES` reached the agent and the store, and `PLIMSOLL_DRY_RUN` the rescuer and `deliver`. So did such a key alone at the top of a config file.

**Cause.** A setting went to the running command unless its neighbours spoke for another.

**Fix.** These three are taken only if their neighbours speak for the running service. Otherwise it exits 2. Each service has a variable of its own for them, such as `PLIMSOLL_STORE_RETAIN`.

**Cost.** A service that was given one of them alone must be given the new name.

**Test.** `TestASettingNeverTakesAnotherCommandsMeaning` and `TestBug2401EachServiceHasItsOwnVariableForAFlagWithTwoMeanings`.
