# Bug 5927: a history after a reboot revived a run that had been ended

**Area.** trackers

**Found by** a model-run test on real processes. 0.6.0 has it too.

**Showed.** A tracker ended a dead sandbox that its daemon did not name. The machine rebooted later, and the next history still had that start. 27 s were charged for 2.

**Cause.** A tracker signed every break after a take of the history. The take's `heard` note overruled the earlier assumed end, so the sign counted as a renew. The renew after a suspension did the same.

**Fix.** If the journal may have the take and does not list its sandbox, those signs wait for the history's end. They are left out, with the renews, if the history had nothing new of a sandbox that it has running and the daemon does not name.

**Cost.** One look-up of an id for each such change that a break has followed.

**What is left.** The signs are saved as before if the list is incomplete or the journal is a copy. Bug 5963 has a history that goes on to a later run.

**Test.** `TestBug5927…`.
