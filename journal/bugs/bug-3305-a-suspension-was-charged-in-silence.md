# Bug 3305: with no tracker, a suspension was charged

**Open.**

**Area.** agent

**Showed.** A sandbox ran for 4 s around a suspension of 10 s, and was charged 14 s with no mark.

**Cause.** An untracked event names no boot, and only a reboot gives a `down`.

**Fix.** From level 4, the journal saves a `sign` note that spans the suspension, for each untracked sandbox that slept. The rules take that time out of the host's covers, and stop its leases meanwhile. An append waits for those notes, since its event would hide that its sandbox had slept. [Entry 2320](../2320-a-note-that-only-shortens.md#suspensions) has the design.

**Cost.** One event for each sandbox and suspension, and one sync before the first append after it.

**What is left.** Where no note can be saved, the first event after a suspension of over the skew is only marked `guessed`, as in 0.6.0. That is so if the agent was down meanwhile, below level 4, under an unchecked clock, in a copy, and for a take that is saved after the suspension and dated before it. `TestBug3305ASuspensionThatNoJournalSawIsFree` is expected to fail. No machine was really suspended: the tests give the journal a clock that says so, or a time namespace.

**Tried for an absence of the agent, and undone.** The kernel gives the suspension's length, as the boot-time clock less the monotonic one, but not its place. Each guess at that place billed some history worse than no note does:

| The note went | It failed on | Billed | Ran |
| --- | --- | --- | --- |
| At the absence's beginning (bug 5804) | A stop before the suspension | 2 s | 10 s |
| At its end, for a run that spans the absence (bug 5961) | A lease that had lapsed in the suspension | 12 s | 25 s |
| The same, only under a long lease (bug 5969) | A resize in the absence | 148 vCPU-s | 373 |

A suspension before a stop or resize and one after it leave the same evidence. A run with no event at all in the absence could have its note, but such an event may still come late.

**Rejected.** A `down` on the next event would also cut the time from the resumption to that event, which can be hours. A renew at the resumption would charge the old host of a sandbox that has moved, as the first fix of bug 5034 showed.

**Tests.** `TestBug3305…` in the journal and the producer, and the odd seeds of `TestBug5034…` in the biller's core.
