# Bug 2074: a new host was dropped while it read its ids

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A host replaced one of the same name that had landed millions of events. It was dropped, and windows listed that.

**Cause.** The host has no session while it reads the cell's log.

**Fix and cost.** Those of [bug 2072](bug-2072-a-slow-disk-was-dropped-for-ever.md). They apply to every host, so the rescuer does not take a reading host for absent.

**Test.** `TestP11AHostIsHeardWhileItBeginsAnEpochOrReadsTheLog`.
