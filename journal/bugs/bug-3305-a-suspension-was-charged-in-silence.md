# Bug 3305: with no tracker, a suspension was charged

**Open.**

**Area.** agent

**Showed.** A sandbox ran for 4 s around a suspension of 10 s, and was charged 14 s with no mark.

**Cause.** An untracked event names no boot, and only a reboot gives a `down`.

**Fix.** From level 4, the journal saves a `sign` note that spans the suspension, for each untracked sandbox that slept. The rules take that time out of the host's covers, and stop its leases meanwhile. An append waits for those notes, since its event would hide that its sandbox had slept. [Entry 2320](../2320-a-note-that-only-shortens.md#suspensions) has the design.

If the agent was down meanwhile, the kernel still gives the suspension's length, as the boot-time clock less the monotonic one, but not its place. The place changes no total of a run that began before the absence and has an event after it, if no lease lapses. So such a run gets its note once that event is saved. The note goes at the absence's end: at its beginning, a stop that was given still later lost time that had run. The run stays marked, since the free time may belong to another window.

**Cost.** One event for each sandbox and suspension, and one sync before the first append after it.

**What is left.** A suspension in the agent's absence that lasts over half a sandbox's lease is charged for up to a lease, and marked. A note for it took the time off twice (bug 5961). Renews that the daemon queued would show its place by their gap, but they may come at any time, and nothing reads them so. `TestBug3305ALongSuspension…` is expected to fail.

A run that begins or stops within the agent's absence is charged and marked: a suspension before its stop and one after it leave the same evidence (bug 5804). A wake of that time that is given only after a later renew finds the note saved, and may lose up to the suspension's length. No note is saved below level 4, under an unchecked clock, in a copy, or for a take that is saved after the suspension and dated before it. The first event after a suspension of over the skew is then marked `guessed`, as in 0.6.0. No machine was really suspended: the tests give the journal a clock that says so, or a time namespace.

**Rejected.** A `down` on the next event would also cut the time from the resumption to that event, which can be hours. A renew at the resumption would charge the old host of a sandbox that has moved, as the first fix of bug 5034 showed.

**Tests.** `TestBug3305…` in the journal and the producer, and the odd seeds of `TestBug5034…` in the biller's core.
