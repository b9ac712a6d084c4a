# Bug 6106: an assumed end was listed though a history had overruled it

**Area.** trackers

**Found by** a model-run test on real processes, beside bug 5803.

**Showed.** A daemon's list wrongly left a sandbox out, and the agent was down when it said yes. The bill was exact, and listed 5.6 s as `unwatched`.

**Cause.** The resumed history's `heard` note overruled the assumed end, and landed after the outage. The early notes of bug 5060 were left out, since their take was a repeat.

**Fix.** A repeated take or resize keeps its early notes if the history has its sandbox running and the journal does not.

**Cost.** A note or so at each start, for each such sandbox.

**Test.** `TestBug6106…`.
