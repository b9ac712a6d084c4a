# Bug 1085: equal meters with one time were billed once

**Showed.** A TypeScript daemon recorded 2,001 equal meters, dated with `Date`. Every call succeeded, and 97 were billed. Go's own `host.Now` had the same fault: 20,000 calls from four goroutines gave 9,664 different times.

**Cause.** A change has no id of the daemon's. Its sandbox, step, microsecond and amounts identify it, so a second equal meter with the same time is taken for a repeat.

**Fix.** No `now` gives one reading twice, and a meter can have an `id`. A meter with neither, whose time is in whole milliseconds, is refused if an equal one has been confirmed. The agent does that too, for a daemon with no client. The refusal says that a retry needs nothing more. [The design](../610-which-meters-are-the-same.md) has the rejected fixes.

**What failed.** The first fix remembered meters for only a second, only in the clients, and advised a new time, which billed a retry twice. The agent's first guard refused retries through the clients of release 0.4.0, which it now knows by the form of their PUT.

**Cost.** A daemon with coarse times and no ids gets an error if it builds a confirmed meter again, and its bill stays right.

**What is left.** With coarse times and no ids, these still look exactly like retries: an equal meter after a failed call or a new tracker, or after the agent's restart if there is no client, and equal meters in one object or map until that has had a second time.

**Tests.** `TestBug1085…` in `host` and `internal/agent/hosted`, and one in each of the other two clients.

**How it ended.** [Changes have ids](../1300-changes-have-ids.md). A meter needs an id, so equal meters count once for each. `TestBug1085…` in `host` passes.

**Area.** trackers
