# Bug 152: a duplicate of bug 141

**How it showed.** In fresh seeds of the simulation, a spell that began just after a crash was shifted past its true time. Found by the author of the fix of bug 111, a model.

**Cause and fix.** It is [bug 141](bug-141-shifted-past-the-true-time.md), which the promise check had already found. That entry has the cause, the fix and the test. Nothing else was changed for it.

**Area.** agent
