# Bug 259: ids that a reading could not store were never read again

**Showed.** In seed 3134 of `TestP9`, a sync failed while a copy stored the ids that it had read. After a restart and a step of its clock it saved a retry, and the event landed twice.

**Found by** the simulation.

**Cause.** The journal shortened its horizon, and recorded the reading as done. The horizon refuses no time that the wall clock has just shown, and no later reading looked for the repeat.

**Fix.** Such a reading is not recorded, so the next welcome makes it again. The journal still ships after three.

**Cost.** While the ids cannot be stored, each reconnection reads them three times.

**Second fix.** A retry that was saved while it then shipped could still pass the horizon, and land twice, if the clock went back and showed its time again. A journal that has dropped such ids now ships only what it had saved at its last reading, and reads again for the rest. So while the disk refuses those files, each batch waits for three readings of the log. `TestP1ARetryIsLeftOutThoughItsFirstTrysIDCouldNotBeStored` lands it twice without that.

**Test.** `TestP1IDsThatARecallCouldNotStoreAreReadAgain`, and the seed passes.

**Not this bug.** Seed 5482 of `TestP9` was a mistake of the check: see [bug 271](bug-271-a-thawed-machine-still-looks-connected.md).
