# Bug 4401: a restored collector dropped its refused meters in quadratic time

**Area.** collect

**Found by** a model that killed and restored collectors at random on real processes, to try the fix of bug 4102.

**Showed.** A collector of 1,000 cgroups came back on a recent backup of its state, so the agent refused one meter of each. It took 36 s to start, renewed nothing meanwhile, and the agent logged 125,251 refusals. The amounts were right.

**Cause.** The agent names only the first refusal in a history. The collector dropped that change, and gave the whole part of 1,000 again.

**Fix.** A part is halved after a refusal, and doubled after a success. The same start then took 3.0 s, with 1,733 refusals logged. Each figure is of one run, on two shared cores that were busier in the first.

**Not chosen.** The agent could name every refusal in a history, but that changes the tracker that all daemons use.

**Test.** `TestBug4401RefusedMetersAreNotEachGivenAgainWithAllTheOthers`
