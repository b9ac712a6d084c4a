# Bug 2244: a replay gave a late meter later dimensions

**Found by** a model that tested the fix of bug 2234, which caused it. No release had it.

**Showed.** After an agent's restart, 100 tokens from before `plan=paid` were billed under it.

**Cause.** `running.dimensions` is ahead of the list. A replayed change of a sandbox with no dimensions of its own took the file's for those that it replaced. Only a name's first take was guarded against that.

**Fix.** The guard covers every such change. A change that repeats the file's dimensions no longer clears them.

**Cost.** One more read of the file for such a change.

**Tests.** `TestBug2244…` in `internal/agent/journal`.

**Area.** agent
