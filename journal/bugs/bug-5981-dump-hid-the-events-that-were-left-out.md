# Bug 5981: `journal dump` did not print the events that an adoption left out

**Area.** agent

**Found by** a model that tested the partial fix of bug 5013 on real processes. Release 0.6.0 has it too.

**Showed.** `host adopt` said that `journal dump` prints the 100 events that could not land. It printed none, and exited 0.

**Cause.** The adoption had begun a new epoch, and the dump read only that.

**Fix.** Without `--after`, the dump first prints the left-out events that [the state lists](bug-5980-the-agent-deleted-what-it-said-to-keep.md), under their own epochs.

**Cost.** None.

**Test.** `TestP7ARecoveryWithTheBillsLandsWhatWasNotBilled`.
