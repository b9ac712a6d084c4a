# Bug 2328: a difference that was corrected in the meter and settled was undone

**Found by** a model that tried other fixes from outside.

**Showed.** A person sent a listed difference of 5,000 as a meter event, and settled it. `deliver` then sent -5,000.

**Cause.** A settled difference was always taken to be billed outside the meter.

**Fix.** If what seems due would undo a settled difference, that difference becomes a range, like other settled usage ([entry 634](../634-what-was-settled-before-a-loss.md)). What is not due at both ends is `unproven`, and is not sent. A difference from an earlier loss is always a range, since a person's meter event could hide as much unsent usage.

**Cost.** A real credit beside a settled difference is listed, not sent, and one of exactly that amount passes for the correction. Each later loss lists an `unproven` entry for a meter with a settled difference.

**Test.** `TestADifferenceThatWasCorrectedInTheMeterAndSettledIsNotUndone`, `TestASettledCorrectionInTheMeterHidesNoLaterUsage`.
