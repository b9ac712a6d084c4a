# A tracker renewed sandboxes that had stopped

**How it showed.** A start was given again after its end, and 1 s was billed as 15 and rising. A name that was started again after `Alive` said no was billed for the time between. Found by the review of release 0.2.0.

**Cause.** Any take began a run before the journal had answered. And any change made the renews up to its time.

**Fix.** Only a change that is news to the journal begins or ends a run. If an append failed and its retry is a duplicate, the list says whether the take is in force.
A run remembers when `Alive` said no. No renew is made for that time, and a later take ends the run at its last evidence.

**Cost.** `Alive` is also asked while the journal fails.

**Tests.** The cases of changes that are given again, and of a name that is started again, in `TestATrackerSavesOnlyWhatRan`; `TestATrackerBillsWhatRanThroughAnyTrouble`.
