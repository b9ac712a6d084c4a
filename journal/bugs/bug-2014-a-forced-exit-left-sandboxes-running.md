# Bug 2014: a forced exit left sandboxes running, and exited 0

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** `--retire-on-exit=force` reaped 15,833 of 20,000 sandboxes. The others were billed to the end of their leases.

**Cause.** The list kept a dropped sandbox's name only on a host with a tracker. Four more faults had the same result or a like one:

- A dropped sandbox's record can be an hour older than its last renew, so its lease seemed to have run out, and it got no reap.
- A journal whose `--max-bytes` was spent saved no reap.
- A reap was dated before a claim that its caller had dated ahead.
- Every failure to reap was only logged.

**Fix.** Every dropped sandbox gets a record on the shelf, and its lease counts from the latest renew that the record can stand for. The reaps may pass the budget, and each is dated no earlier than its sandbox's last event. If any sandbox may be left, the host still retires, since its machine is going away, and `ForceRetire` then fails.

**What is left.** Past 100,000 dropped sandboxes, or after damage to the list, the journal has no names. That is now an error. A claim that is dated ahead of the exit is billed nothing, which is within `--max-skew` of the truth.

**Cost.** A host with over 16,000 running sandboxes and no tracker now writes the shelf too.

**Tests.** The four `TestAForced…` tests in internal/agent/journal/forcedreaps_test.go.

**Area.** agent
