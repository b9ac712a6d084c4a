# Bug 2221: a late meter got a later resize's dimensions

**Found by.** A model that tested the fix of bug 2003 from outside. No release has the bug.

**Showed.** A meter was dated just before a resize and recorded just after it. It got the resize's dimensions if its sandbox had slept 16 times, or had woken before a restart.

**Cause.** The tracker knew only wakes with no dimensions, so it took the journal's latest.

**Fix.** If a later change gave dimensions, the tracker asks for those from before the run's take, which the journal keeps since bug 2214.

**Cost.** None.

**What is left.** If the tracker knows no earlier change with dimensions, a meter that both a resize and a take have overtaken still gets the resize's. And if a history leaves out a running sandbox whose take cleared its dimensions, an overtaken meter can get the cleared ones.

**Tests.** `TestBug2221…` in `host`.
