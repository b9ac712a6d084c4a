# Bug 6031: a recovery's bills cut an entry's lookback

**Area.** store

**Found by** seed 298 of the simulation's `TestCutoff`.

**Showed.** An entry had a numbered block, and a lookback that did not reach the block's definitions. A reader that began there could not have decoded it.

**Cause.** A recovery that is given the bills states its life again, and that ended every generation. It comes as a request, after the entry's batches have been taken.

**Fix.** Only another life ends the generations. Its entry has no batch.

**Cost.** None.

**Test.** `TestBug6031ALifeThatIsStatedAgainKeepsTheLookbackOfItsEntry`.
