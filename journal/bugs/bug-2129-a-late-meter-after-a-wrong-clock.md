# Bug 2129: after a wrong clock, a late meter got the latest dimensions

**Found by.** A model that tested the fix of [bug 2011](bug-2011-a-meter-lost-its-dimensions.md) from outside.

**Showed.** A clock was 10 s fast for 2 s. Later, under a right clock, a sandbox used 1,000 tokens on the free plan, changed to the paid plan and ended. The meter came in a restarted daemon's history, and was billed on the paid plan with no mark.

**Cause.** Once the clock had been wrong, the tracker compared no meter's time with the journal's, and took the latest dimensions.

**Fix.** A tracker keeps the journal's time and uptime from its own beginning. A meter whose time and uptime agree with those within 100 ms gets the dimensions of its time.

**What failed.** Trusting the uptime alone was rejected. A change that is saved before a boot's clock is checked is shifted later, but the record of the dimensions that it replaced keeps the wrong time. So the meter must also be dated after all that such a clock showed.

**Cost.** None measured. No format changes.

**What is left.** After a wrong clock, a late meter that needs the journal's record still gets the latest dimensions if:

- it has no uptime, is from an earlier boot, or was dated by the wrong clock;
- the host booted with a fast clock, which showed a later time than the meter's;
- the tracker began before the clock was checked, or the journal's time moved by over 100 ms against the uptime between that beginning and the meter.

A whole fix would have the journal date the meter as an append does, and shift those records too. That has not been tried.

**Tests.** `TestBug2129…` in `host`. The one whose meter a wrong clock dated is expected to fail.

**How it ended.** [Changes have ids](../1300-changes-have-ids.md), and a meter has its own dimensions or is refused. `TestBug2129…` in `host` checks the refusal.

**Area.** trackers
