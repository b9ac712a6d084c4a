# Bug 3305: with no tracker, a suspension was charged

**Area.** agent

**Showed.** A sandbox ran for 4 s around a suspension of 10 s, and was charged 14 s with no mark.

**Cause.** An untracked event names no boot, and only a reboot gives a `down`.

**Fix.** From level 4, the journal saves a `sign` note that spans the suspension, for each untracked sandbox that slept. The rules take that time out of the host's covers, and stop its leases meanwhile. An append waits for those notes, since its event would hide that its sandbox had slept. [Entry 2320](../2320-a-note-that-only-shortens.md#suspensions) has the design.

**Cost.** One event for each sandbox and suspension, and one sync before the first append after it.

**Left.** Where no note can be saved, the first event after a suspension of over the skew is only marked `guessed`, as in 0.6.0. That is so below level 4, under an unchecked clock, if the agent was down meanwhile (bug 5804), in a copy, and for a take that is saved after the suspension and dated before it. No machine was really suspended: the tests give the journal a clock that says so.

**Rejected.** A `down` on the next event would also cut the time from the resumption to that event, which can be hours. A renew at the resumption would charge the old host of a sandbox that has moved, as the first fix of bug 5034 showed.

**Tests.** `TestBug3305…` in the journal and the producer, and the odd seeds of `TestBug5034…` in the biller's core.
