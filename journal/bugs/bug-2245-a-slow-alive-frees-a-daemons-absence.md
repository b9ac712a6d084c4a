# Bug 2245: in Go, a slow `Alive` can free a daemon's absence (open)

**Found by** a model that tested the fix of bug 2242 from outside. That fix caused it.

**Showed.** The history had a sandbox running, and `Alive` took 3 s. `Track` returned, and the sandbox died before `Alive` had reached it. It was billed 2.1 s for 12.2. A `Close` in that time does the same. Release 0.4.0 bills the absence.

**Cause.** The start no longer renews the history before it asks, and it waits only a second for the answers.

**Why it is open.** No fix has been tried, and no test shows it. When that second runs out, the tracker could renew every sandbox of the history that has had no "no".
