# Bug 5036: a clock that was slow only in the agent's absence left no mark

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes. It is the rest of bug 2355.

**Showed.** The clock was 15 s slow while the agent was down. An end with no uptime then seemed to precede the absence: 3 s were charged for 18, with nothing listed.

**Cause.** The journal marked only bare times that fall within an absence. No evidence gives the true amount, as bug 2355 shows.

**Fix.** It also marks a bare time that comes within five minutes after an absence, and is from over a second before it. The second's margin spares the retry of a request that a crash cut off. A tracker's own statements are spared, since it takes their times from the journal's list.

**Cost.** A true time that is so late, and has no uptime, is marked too. The black-box judge allows that. A daemon that gives uptimes, as the manual asks, gets the right amount and no mark. A slow clock's time that comes later than five minutes, or that falls within the margin, is still unmarked.

**Test.** `TestBug5036…`. One row of `TestBug2355…` asserted the bug, and now wants the mark.
