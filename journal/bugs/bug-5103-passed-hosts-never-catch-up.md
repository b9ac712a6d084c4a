# Bug 5103: passed hosts never caught up

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** At the cutoff, 800,000 sandboxes took 40% of the biller's core. Nine hosts in ten were cut off for 20 s. After 75 s the proof trailed by 72 s, and was falling further behind. A biller that waited was level after 10 s.

**Cause.** A passed host's renews take the general rules, and the host stays passed until it has caught up. Pacing landed them so thinly that each was a step of its own. So those hosts' ordinary traffic cost more than the biller had to spare, and pacing held them back for ever.

**A fix that was not enough.** That of [bug 5104](bug-5104-late-renews-cost-ever-more.md) stopped the cost from growing. The proof still trailed by 27 s or more at the end.

**Fix.** The biller measures how much of its journal each passed host lands in a second. If pacing holds backlogs for 10 s and that is under 1.25 s, it stops pacing, cuts no slice short for them, and says so. A sandbox's renews then make one step, as for a biller that had waited. Pacing resumes once it would hold nothing. In the same case the proof was level after 45 s.

**Rejected.** Judging by `complete_through`: one dead host holds that still, and would end pacing for every return.

**Cost.** Windows close late while such a backlog lands: up to 7 s in that run.

**Test.** `TestBug5103PacingEndsWhilePassedHostsGainNothingByIt`, which has only the rule.
