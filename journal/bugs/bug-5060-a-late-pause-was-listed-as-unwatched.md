# Bug 5060: a late pause was listed as `unwatched`

**Open.**

**Area.** trackers

**Found by** CI, and then a model-run test of 0.6.0 on real processes.

**Showed.** An exact bill listed time as `unwatched`, for good. In CI it was 4 to 25 ms, after an agent was killed under load.

**Cause.** A late change lands at its own time or at the floor, and its `heard` note lands at the present. A window that ended between the two had the pause, a renew that had overtaken it, and the wake. That renew counted as a run with no dated end. After an agent's outage the floor stands still, so the gap is the whole outage, and not only the 250 ms of grace.

**Fix.** Rule 13 lists nothing until a lease after its end. So the tracker puts early `heard` notes in the change's own append, a lease apart, from the floor up to the last event that the change overrules. Only a change's last note counts for amounts, so no rule and no format changes.

**Cost.** On a connected host, one more note for a late change that something has overtaken. Where the floor stands still, one for each lease that it was overtaken for, and at most 100.

**Tried.**

- Landing the change at the present, with its note. On paper that is worse: a queue from an outage would lose its times, and a `missing` note would land before the stop that clears it.
- One early note at the last overtaking renew, and one with the next take. The seeded fleet still listed time in 13 histories of 600, against about 25 with no fix, since a reboot or a doubt can also end a listing.

**What is left.** The tracker must know when the overruled events are. With the notes a lease apart, 20 of 4,500 seeded histories still listed some time. Seventeen had a wrong clock or a restored image. In the others, the listed renew was saved after the stop, or was one that the journal's list does not count. The amounts are right in all of them. `TestBug5060NoWindowListsARenewThatALateStopOverrules` has three, and is expected to fail.

**Tests.** `TestBug5060NoWindowListsARenewThatALatePauseOverrules` ends a window at every event. `checkSplits` asks the same of each seeded history that has sound clocks and no image.
