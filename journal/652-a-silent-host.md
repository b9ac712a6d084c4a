# What a silent host leaves undecided

Three known faults have one cause: to the cell, a host that reaches no replica looks exactly like a dead one. This entry comes from reading the code and its tests. Nothing was changed.

**The rescuer** runs its program for such a host, and an outage that spreads slowly never reaches `--max-away`. Two limits were weighed: a count of the day's rescues, and a count of rescued hosts that no new host has replaced. `TestRescuedHostsDoNotCountTowardMaxAway` kills hosts one at a time, replaces none, and requires each to be rescued. A slow partition gives the rescuer the very same surveys, so any limit that stops one stops the other, [as the first did](435-rescuer-keeps-going.md). Only the program can look at the machine. Silence alone loses no event: an adoption needs the program's word that the machine is off, and a loss needs its word and `--declare-lost`.

**`host retire HOST`** takes an older namesake that is cut off for a dead disk, and retires the one that runs. It then exits 1, and names the other. `HOST/EPOCH` leaves no doubt.

**A disposable host** that an overloaded network keeps silent for `--fence-after` is dropped, and the frontier passes one with grants. The leader already waits while it sees its own overload, or many hosts that are heard late. Waiting in every case would break the promise that a dead host holds the watermark only briefly. The drop is listed, and moved events are charged at their own times.
