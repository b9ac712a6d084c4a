# Bug 5063: `journal verify` hid an earlier epoch's damage

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** `status` reported a damaged epoch, and `journal verify` exited 0 on its disk. An operator could take that disk for an intact copy.

**Cause.** It read only the present epoch, and the agent goes on under a new one as soon as it meets the damage.

**Fix.** It also reads each earlier epoch that has events which were neither carried on nor seen to land. JSON has their damage as `earlier_damage`.

**Test.** `TestBug5063VerifyShowsTheDamageThatAnEarlierEpochStallsFor`
