# Bug 271: the simulation took a machine that had just thawed for connected

**Showed.** In seed 5482 of `TestP9`, a copy of a journal saved a retry of an event that another copy had landed, where the check expected a duplicate. Its status said connected, 6 s after its epoch had been retired.

**Found by** the simulation. [Bug 259](bug-259-unstored-ids-were-never-read-again.md) left it unexplained.

**Cause.** The check was wrong, and the product was not. The machine was frozen for 9 s, which neither of its clocks counts. The story did not show that, since it tells of a freeze only when that has ended. The store had closed the session, and the retry came at the instant of the thaw, before the agent had read its connection. That is a journal which is cut off and cannot know it yet. It may save the retry, and must not land it.

**Fix.** If a host has been frozen since its welcome and the store has closed that session, `retryOnEveryDisk` treats it as cut off. The history still fails an event that lands twice.

**Test.** The seed passes: the copy reads the ids from the log, and the event lands once.
