# Bug 2500: in Go, a slow no charges a dead sandbox for its daemon's absence

**Found by** the model that fixed bug 2245.

**Shows.** A sandbox dies while its daemon is away, yet the history has it running. `Alive` needs over a second to say no. The whole absence is charged, as in release 0.4.0.

**Cause.** The rest of bug 2242. `Track` cannot wait for `Alive`, which may need its caller's lock, so after a second it believes the history.

**What failed.** Renewing only on a yes caused [bug 2245](bug-2245-a-slow-alive-frees-a-daemons-absence.md), which billed true histories wrongly. A late no cannot show whether the death came before the start or after it.

**Test.** `TestBug2500…` in `host` is expected to fail.

**How it ended.** [A start is given the running sandboxes](../1301-a-start-names-what-runs.md), so no answer's speed matters. `TestBug2500…` in `host` passes.

**Area.** trackers
