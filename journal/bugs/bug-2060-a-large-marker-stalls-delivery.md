# Bug 2060: a marker with many drops blocked all later bills

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A marker of 114,608 bytes drew 413 for ever. Kafka refused a large one too.

**Cause.** It listed every loss and drop, and a refused marker was a failure.

**Fix.** A marker is shortened to fit, and counts what it leaves out. One that a webhook still refuses is kept, listed and offered again.

**Cost.** The whole lists are then only in `bills --windows`.

**Test.** `TestAMarkerWithManyLossesAndDropsFitsAndCountsThemAll`, `TestAMarkerWithManyLossesFitsTheTopic`, `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers`.
