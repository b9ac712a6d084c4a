# Bug 5026: a history could reuse the id of a late change

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A second meter had the id of one from 10 s before. The start succeeded, and the meter was dropped.

**Cause.** The stored id of a moved event had only the time at which it landed, so a history could give any time.

**Fix.** The stored id of a change that its daemon has named keeps the time that the daemon gave. The tracker tells its own failed tries by their place in the journal, and no longer by that time.

**Cost.** None that was measured.

**Rejected, and what is left.** Ids that 0.6.0 stored still accept any time until they expire. So does a take, resize or stop that was read from the cell's log.

**Tests.** `TestBug5026…`, also with the ids rebuilt from the segments.
