# Bug 2209: a restored journal renews too few sandboxes

**Found by.** A model that read the manual's limits as faults.

**Showed.** With no history, a tracker on a restored or damaged journal does not renew the sandboxes that the journal lacks. The daemon is told, and the bill is not marked.

**Cause.** The rest of [bug 735](bug-735-a-restored-journal-lacked-sandboxes-in-silence.md): the tracker has no name to ask `Alive` about.

**Fix.** None. Refusing the start would stop the bills of every other sandbox.

**Cost.** None.

**Tests.** `TestBug2209…` in `host` is expected to fail.

**How it ended.** [A start is given the running sandboxes](../1301-a-start-names-what-runs.md), and fails on a name that nothing knows. `TestBug2209…` in `host` passes.

**Area.** trackers
