# Bug 2245: in Go, a slow `Alive` can free a daemon's absence

**Found by** a model that tested the fix of bug 2242 from outside. That fix caused it.

**Showed.** The history had a sandbox running, and `Alive` took 3 s. `Track` returned, and the sandbox died before `Alive` had reached it. It was billed 2.1 s for 12.2. A `Close` in that time does the same. Release 0.4.0 bills the absence.

**Cause.** The start no longer renews the history before it asks, and it waits only a second for the answers.

**Fix.** When that second runs out, the tracker renews each sandbox of the history that has had no answer, as 0.4.0 did. A no now counts at once, and does not wait for the rest of its batch.

**Cost.** A no that takes longer comes too late: [bug 2500](bug-2500-a-slow-no-charges-a-daemons-absence.md). Python and TypeScript have [bug 2501](bug-2501-a-client-closes-before-it-renews-its-history.md).

**Test.** `TestBug2245…` in `host`.

**Area.** trackers
