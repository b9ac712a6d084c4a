# Bug 2384: an assumed wake took back a sandbox that had moved

**Found by** a model that tested an attempt at [bug 2232](bug-2232-a-renew-charges-the-time-a-machine-was-off.md) from outside. No release has the bug.

**Showed.** After a forced exit, another host adopted a sandbox. The first host rebooted, and its daemon sent one stale renew. The sandbox was charged on after its new host had reaped it, with nothing unresolved.

**Cause.** The journal saved a wake before that renew. It cannot know of a move, and the biller took the wake for a real take.

**Fix.** The journal saves no wake, and marks the renew `guessed`.

**Cost.** Bug 2232 is open again, though the bill lists it.

**Test.** `TestBug2384…` in `internal/agent/journal`.

**Area.** agent
