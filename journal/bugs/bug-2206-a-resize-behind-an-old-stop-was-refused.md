# Bug 2206: a resize behind an old stop was refused

**Found by.** A model that read the manual's limits as faults.

**Showed.** A Go daemon gave an old stop again, that call timed out, and its next resize was refused. The old size was billed.

**Cause.** The rest of [bug 647](bug-647-an-old-stop-refused-the-next-resize.md).

**Fix.** `Record` waits for the journal's answer to the stop before it judges the resize.

**Cost.** None.

**What is left.** The resize is still refused if its own call ends before that answer.

**Tests.** `TestBug2206…` in `host`.

**Area.** trackers
