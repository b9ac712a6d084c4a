# Bug 5103: passed hosts never caught up

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** At the cutoff, 800,000 sandboxes took 40% of the biller's core. Nine hosts in ten were cut off for 20 s. After 75 s the proof trailed by 72 s, and was falling further behind. A biller that waited was level after 10 s.

**Cause.** A passed host's renews take the general rules, and the host stays passed until it has caught up. Pacing landed them so thinly that each was a step of its own. So those hosts' ordinary traffic cost more than the biller had to spare, and pacing held them back for ever.

**A fix that was not enough.** That of [bug 5104](bug-5104-late-renews-cost-ever-more.md) stopped the cost from growing. The proof still trailed by 27 s or more at the end.

**A first fix.** The biller stopped pacing if the hosts landed under 1.25 s of their journals in a second, for 10 s. The proof was level after 45 s, and windows closed up to 7 s late.

**Fix.** A host lands 100 s of its journal at a time, or all that it has, so a sandbox's renews make one step. See [journal 2220](../2220-helpings-and-turns.md).

**Rejected.** Judging by `complete_through`: one dead host holds that still, and would end pacing for every return.

**Cost.** A turn cannot be cut short, so a close may wait for a million events more than the biller asked for.

**Test.** `TestBug5103PassedHostsCatchUpWheneverWaitingWould`, in simulated time.
