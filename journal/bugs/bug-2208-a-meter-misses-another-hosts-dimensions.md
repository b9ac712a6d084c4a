# Bug 2208: a meter misses another host's dimensions

**Found by.** The model that fixed bug 2003.

**Showed.** A sandbox arrives with an adopt or wake that has no dimensions. Its time is billed under those that it last had anywhere, and its meters under the last that this host knew, or none.

**Cause.** By rule 6 a meter has its own event's dimensions, and a host cannot know what another was told.

**Fix.** None, since inheriting them would change the billing rules for every writer. Give the dimensions with each take.

**Cost.** None.

**Tests.** `TestBug2208…` in `host` is expected to fail.

**How it ended.** [Changes have ids](../1300-changes-have-ids.md), and a meter has its own dimensions or is refused. `TestBug2129…` in `host` checks the refusal.

**Area.** trackers
