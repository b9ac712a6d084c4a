# Bug 300: a copy took a forgotten epoch from its original

**Showed.** A recovered cell first heard of an epoch from a restored copy. The original was then taken for a copy too, and the epoch stalled as `forked` though all had landed.

**Found by** a tester, a model.

**Cause.** The epoch was recreated with the copy's runs, and an owner must have been through the last of those.

**Fix.** The ledger notes that a copy gave the runs. The first journal that is no copy and has all that has landed may then own the epoch, as it would have if it had come first.

**Ruled out.** Leaving out the copy's own runs would not serve an image, which does not know where it parted.

**Cost.** An optional field in an epoch's naming.

**Test.** `TestP8AnOriginalOwnsAnEpochThatItsCopyHasRecreated` fails without the fix. The tester's script passes.
