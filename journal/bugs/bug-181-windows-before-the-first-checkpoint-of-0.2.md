# Bug 181: windows that 0.2 closed before its first checkpoint were never revised

**Showed.** Release 0.2 upgraded a database of 0.1 with two cells, billed 4 s as 12, and was killed. After the next upgrade the rows stayed at 12, with nothing unresolved. Found by a tester.

**Cause.** Release 0.2 joins the names that were in several cells from the logs, and had not saved the result. Since what it then charged could not be worked out again, the upgrade gave up all those windows, silently.

**Fix.** Only those names are in doubt. Each that may run past the upgrade from 0.1 is `before_history`, and its earlier time is not adjusted. Every other name is revised as usual.

**Cost.** Such a name is listed even if it was billed rightly.

**Test.** `TestP9WindowsThatRelease02ClosedBeforeItsFirstCheckpointAreRevised`.
