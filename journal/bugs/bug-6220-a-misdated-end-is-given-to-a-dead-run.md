# Bug 6220: an end from just before its start is given to a dead run

**Open.**

**Area.** trackers

**Found by** a model-run test of the fix of bug 5962, which brought it back. 0.6.0 has it too, as part of bug 5020.

**Showed.** A run had no stop. The next run's end was dated just before its take, and reached only the next tracker. 14.8 s were charged for 1, with no mark: the second run got a whole lease. If the daemon had not said no, the dead run is charged up to that end too.

**Cause.** The journal takes a stop from between two takes for the first run's.

**Why it stays.** The journal has the same events as in bug 5962, where that reading is right, and the other one made a whole run free. A tracker that knows both takes reads them the same way. The daemon's list of running sandboxes can tell some of the two apart, but it comes after the history is saved. That was not tried.

**Test.** `TestBug6220…` is expected to fail.
