# Bug 2236: a fault test forbade a refusal that the manual requires

**Found by** `python3 -m blackbox daemons --seed 491824`.

**Showed.** Two meters were refused as `id_conflict`. Every bill was right.

**Cause.** The test's daemon dates meters in microseconds, gives some no id, and builds a quarter of them again once they are confirmed. Both refusals were of such repeats, with times that were in whole milliseconds by chance. Release 0.4.0 refuses those too. For a while a guess let them pass, but [that guess lost meters](bug-2226-a-fine-time-hid-equal-coarse-meters.md).

**Why the product stays.** A fine time and then two equal meters in one whole millisecond is also what bug 2226's daemon gives, and its last meter is new usage. A tracker that confirms one confirms the other. A guess by how near the fine time is would only make that silent loss rarer.

**Fix.** The check now requires that refusal for exactly those calls, and still forbids every other. The workload, the faults and the check of totals are the same.

**Test.** A planted fault confirms such a meter, and the check must catch it.

**Area.** checks
