# Bug 2246: one passing no at a tracker's start frees the daemon's absence

**Found by** a model that tested the fix of bug 2242 from outside. In Go, that fix caused it. Python and TypeScript also ask first, and were not tried.

**Showed.** A daemon was away for over a lease, and filled the map behind `Alive` 0.3 s after it called `Track`. A sandbox that the history had running was billed 0 s for 38.3, though its dated end followed at once. Release 0.4.0 bills it in full.

**Cause.** A yes or a dated stop overrules a no only within the lease of the last renew, which had lapsed.

**Fix.** The tracker remembers that a no was its first answer about a sandbox of the history. If a yes, resize or dated stop follows within a lease of that no, it saves a renew just before the no. The agent runs the same code for Python and TypeScript. Holding the no back was not chosen, since a crash would then lose a true one.

**Cost.** A daemon that dates a death by when it noticed it, within that lease, is charged up to that time.

**What is left.** The no stands if the daemon or agent restarts before it is overruled. No fix for that has been tried.

**Tests.** `TestBug2246…` in `host`. One is expected to fail.

**How it ended.** [A start is given the running sandboxes](../1301-a-start-names-what-runs.md), and renews them before any answer. `TestBug2246…` in `host` all pass.

**Area.** trackers
