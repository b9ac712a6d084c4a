# Bug 2019: `record` hung in a forked child

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A Python worker's meter waited for ever beside a healthy agent.

**Cause.** A child has none of the tracker's threads.

**Fix.** `record` fails at once with the code `forked`, and `close` does nothing there.

**Cost.** None.

**Tests.** `test_bug_2019…`.

**Area.** trackers
