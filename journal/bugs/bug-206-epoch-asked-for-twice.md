# Bug 206: an epoch that was asked for twice held the watermark

**Showed.** In seed 48000219 of `TestP1ToP8`, an empty epoch held the watermark for good.

**Found by** the author of another fix, with fresh seeds.

**Cause.** The journal's write of its first epoch failed, and reached the disk all the same. It asked again, and a recovered cell that had forgotten the first number gave it another. It then restarted under the first.

**Fix.** The store closes an epoch that has a hello's journal id under a higher number, if it has landed and promised nothing and the journal has been through its run. It then retires.

**Cost.** None known.

**Test.** `TestP8AnEpochThatAJournalAskedForTwiceHoldsNothingBack`.
