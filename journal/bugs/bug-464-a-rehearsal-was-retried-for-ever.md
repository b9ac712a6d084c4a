# Bug 464: a wrapper with its own timeout never let a tracker start

**Showed.** A `Recorder` made its own context, and retried or reworded errors. After a restart with a history, `Track` never returned.

**Found by** a tester, who was trying the first fix of [bug 452](bug-452-a-recorder-that-renames.md). That fix caused it, and no release had it.

**Cause.** The journal refused a rehearsal whose context was gone, and only that very error told the tracker to go on.

**Fix.** The rehearsal is gone. That reopens part of bug 452.

**Test.** None of its own, since the code is gone. The tester's script passes.

**Area.** trackers
