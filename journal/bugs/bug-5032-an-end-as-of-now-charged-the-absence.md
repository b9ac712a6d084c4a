# Bug 5032: an end as of now charged a daemon's absence

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A daemon did not name a dead sandbox, and then recorded its end at the present time. 14.6 s were charged for 2.2.

**Cause.** The tracker took any later stop for proof that the sandbox had run, and saved a renew.

**Fix.** A stop that is dated after the assumed end proves nothing. It gets a `missing` note in its append, since a later history's `heard` note would overrule the assumed end.

**Cost.** If a daemon wrongly leaves a sandbox out, and stops it before any yes, the absence is free and is listed as `unwatched`.

**Rejected, and what is left.** A `missing` note at every assumed end would also cover an agent that dies before it saves the stop. But no later start could then overrule a wrong list.

**Tests.** `TestBug5032…`. Two cases of `TestBug2246…` asserted the bug, and now want the absence free.
