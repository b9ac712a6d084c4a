# Bug 359: Alive was not asked while a change waited

**Showed.** With a meter in the queue, the first answer after an outage decided for all of it: 28 s were billed as 10, and 16 as 28.

**Found by** a tester, a model.

**Cause.** A sandbox with anything queued was never due.

**Fix.** It is due unless its last queued take or stop is a stop. Answers that follow a queued take wait with it, and go to the run that it begins. A meter from between a no and a yes does not erase the no.

**Cost.** `Alive` is now asked about a sandbox whose take is still queued.

**Test.** `TestAliveIsAskedThroughAnOutageThoughAChangeWaits`.
