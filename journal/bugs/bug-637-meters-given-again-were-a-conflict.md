# Bug 637: meters that were given again to a later tracker were refused as a conflict

**Showed.** A tracker adds the dimensions that it knows to a change with meters. A later tracker knew others, so the journal saw other content under the same id. The refusal advised giving the change a time of its own, which would have billed the meters twice.

**Fix.** The content of an event with a tracker's id leaves out the sizes and dimensions. A hint could not say which were added, because the content is worked out again from stored events. A meter with dimensions of its own has them in its id. The first fix missed restored copies under `--local-ids`, where only the id's key has landed.

**Test.** `TestBug637MetersThatAreGivenAgainToATrackerWithOtherSetsAreDuplicates`, `TestBug637AMeterWithALocalIDHasItsContentAgainOnceItHasLanded`.
