# Bug 157: a stamp that a copy had shifted was billed again

**Showed.** In seed 127 of the simulation, a copy landed an unchecked stamp at its true time, and it was billed. After a recovery with no bills, the original landed it again in a later window.

**Found by** the simulation, when more retries changed that seed's course.

**Cause.** The original keeps the wrong stamp of such an event. It had seen its epoch land that far, and an event that was seen to land was taken to have landed at the time that it has.

**Fix.** The state lists the events that had landed when their clock was found wrong. They do not count as seen to land, so without the bills they wait for `--billed`.

**Cost.** A new field in `state`, which an older release ignores.

**Tests.** `TestP7WithoutTheBillsAStampThatACopyShiftedIsNotBilledAgain`.
