# An earlier epoch's events went before older ones that a later epoch had carried

**How it showed.** In seed 31041 of `TestP1WithADamagedSurvivor`, a host's 29th append landed after its 78th, in one epoch. Each landed once.

**Found by** fresh seeds of the simulation. A model traced it.

**Cause.** A new epoch leaves behind the events that it cannot read or that a copy has landed, and those can lie between the ones that it carries. After a recovery, the next epoch takes them in. The fix of bug 280 compared only the first of them with the carried events, and then put them all in front.

**Fix.** The next epoch takes only those that were saved before the first carried event. The rest are still missing at its welcome, so it ships up to them, and a further epoch takes them.

**Cost.** One more epoch, and one more copy of the unlanded events, for each such stretch. No format changes.

**Test.** `TestP2AnEarlierEpochIsCarriedBetweenTheEventsOfALaterOne`. The seed passes.
