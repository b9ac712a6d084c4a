# Bug 3561: a copy whose epoch had left shook hands for ever

Never released.

**Showed.** In 1 of 2,500 seeds of the simulation's `TestCutoff`, a copy of a journal never landed its events after a recovery. Each welcome was followed by "the host's other epochs have left since the hello".

**Cause.** A copy that waits to inherit is told to connect again once its host has one epoch in the minimum. That epoch was taken to be the copy's own, but the copy's had been declared lost.

**Fix.** The copy's own epoch must be in the minimum.

**Test.** `TestACopyWhoseEpochHasLeftIsNotTakenForItsHostsOnlyMember`.
