# Bug 465: a wrapper that failed now and then never got a long history through

**Showed.** A `Recorder` failed every fifth append. `Track` never got past a history of 5,000 changes.

**Found by** a tester, who was trying the first fix of [bug 452](bug-452-a-recorder-that-renames.md). That fix caused it, and no release had it.

**Cause.** Each lookup took an append, and one failure began them all again.

**Fix.** The rehearsal is gone. That reopens part of bug 452.

**Test.** None of its own, since the code is gone. The tester's script passes.

**Area.** trackers
