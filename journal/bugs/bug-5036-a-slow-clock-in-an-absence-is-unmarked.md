# Bug 5036: a clock that is slow only in the agent's absence leaves no mark

**Open.**

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes. It is the rest of bug 2355.

**Showed.** The clock was 15 s slow while the agent was down. An end with no uptime then seemed to precede the absence: 3 s were charged for 18, with nothing listed.

**Cause.** The journal marks only bare times that fall within an absence. No evidence gives the true amount.

**Tried.** `isOfAbsence` also marked a bare time that comes within five minutes after an absence, and is from over a second before it. The second's margin spares the retry of a request that a crash cut off. The case then listed the sandbox, and the journal's tests and 400 simulated seeds passed, once one row of `TestBug2355…` expected the mark. It did not land, for want of time to check the rest:

- It marks true times that are so late, so the black-box judge needs a new excuse. With that, its scenario `brief` passed. The process tests were not run for new marks.
- A tracker's sign for a sandbox that it takes over has a bare time from the list, and must be spared.

**Test.** `TestBug5036…` is expected to fail.
