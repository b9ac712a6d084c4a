# Bug 6100: a run was free if its take came after its stop

**Area.** trackers

**Found by** a model, in reasoning about the fix of bug 5321. The fix of bug 5032 had caused it, so it was never released.

**Showed.** A tracker had assumed the end of a name's run. The daemon recorded the end of the name's next run, and only then its start. 30 s were charged as 0, in simulated time.

**Cause.** The end was taken to clear up the dead run. Its `missing` note then fell in the new run, over a lease after the start.

**Fix.** A take that is given after such a stop, and precedes it, gets a renew just before the note.

**Cost.** One event, in that case only.

**What is left.** If the tracker restarts between the two changes, the run is free and is listed as `unwatched`. The manual asks for each sandbox's changes in order.

**Test.** `TestBug6100…`.
