# Bug 2221: a late meter got a later resize's dimensions

**Found by.** A model that tested the fix of bug 2003 from outside. No release has the bug.

**Showed.** A meter was dated just before a resize and recorded just after it. It got the resize's dimensions if its sandbox had slept 16 times, or had woken before a restart.

**Cause.** The tracker knew only wakes with no dimensions, so it took the journal's latest.

**Fix.** The journal keeps what each of a sandbox's last 32 changes of dimensions replaced, with the change's time. The tracker asks for the meter's own time.

**What failed.** The first fix kept only the dimensions from before the last take. That was wrong if both a resize and a take had overtaken the meter.

**Cost.** One record in `running.dimensions` for each change of dimensions, in place of one for each take.

**A run with no dimensions.** Its late meters got those of its name's next run, once the list had forgotten the first. Such a run now leaves a record of 19 bytes when it is forgotten. So a host with no dimensions has the file too, and an index of up to 133,000 names. Giving no dimensions to any meter from before a start was rejected, since a daemon may date a meter at the start of its hour.

**Tests.** `TestBug2221…` in `host` and `internal/agent/journal`.

**Area.** trackers
