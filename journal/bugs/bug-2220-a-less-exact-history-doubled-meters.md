# Bug 2220: a less exact history doubled its meters

**Found by.** A model that tested the fix of bug 2001 from outside. No release has the bug.

**Showed.** A daemon kept its times or uptimes to 100 ns, and restarted with that history. 400 calls were billed as 800.

**Cause.** [The digits below the microsecond tell meters apart](../610-which-meters-are-the-same.md), and only the loss of all three was allowed for.

**Fix.** An uptime in whole 10 ns is not compared, and the clients give none. Nor is a time in whole 100 ns. A time in whole 10 ns equals any that can be rounded to it.

**Cost.** If `time.Now()` dates two equal meters in one microsecond and neither has an id, a few such pairs in a hundred count once. In release 0.4.0 all did.

**What is left.** A history that alters those digits without zeroing them, as a float can, still has its meters billed again.

**Tests.** `TestBug2220…` in `host`, and `test_bug_2220…`.
