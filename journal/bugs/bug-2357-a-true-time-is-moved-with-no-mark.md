# Bug 2357: a true time that seems to be in the future is moved with no mark

**Found by** a model that read the limits of release 0.4.0.

**Showed.** The host's clocks are slow and nothing shows it. A true time from another machine is moved back to the journal's time, and is not marked `guessed`.

**Cause.** The journal takes the time for its caller's mistake.

**Fix.** The pause shows when the host reaches its cell, before the event ships. At level 2, a time that was moved back is then marked if the pause is long enough to make it possible.

**What failed.** Marking every such move at the append broke the promise that a host with a right clock marks nothing.

**What is left.** A pause that nothing ever shows, as when the host reboots first, leaves the same evidence as a caller that dates its events ahead.

**Test.** `TestP9ATimeThatWasMovedBackIsMarkedOnceAPauseIsFound`.
