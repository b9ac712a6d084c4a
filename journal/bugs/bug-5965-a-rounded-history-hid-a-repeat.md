# Bug 5965: a rounded history hid that a start was a repeat

**Area.** trackers

**Found by** a model-run test of the fix of bug 5925. 0.6.0 has it too.

**Showed.** As in bug 5925, but the history had the start in whole seconds, and the daemon gave it again with its exact time.

**Cause.** The clients compared the times even where the ids were equal.

**Fix.** An id alone tells a repeat.

**Cost.** None.

**What is left.** The tracker answers such a repeat with `id_conflict`, as its time differs from the history's. That changes no bill.

**Tests.** Those of that number in both clients.
