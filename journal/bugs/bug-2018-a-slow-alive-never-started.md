# Bug 2018: a tracker with a slow `alive` never started

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** With 3,000 sandboxes, no history and 5 ms for each answer, Python's `Tracker` timed out.

**Cause.** It asked until no sandbox was due, and after one pass the first were due again.

**Fix.** It asks once about those that were due when it read the list, as TypeScript's does.

**Cost.** None.

**Tests.** `test_bug_2018…`.

**Area.** trackers
