# Bug 2440: a host with a slow clock or a long grace never left its jam

**Found by** a model that tested the fix of bug 2425 from outside. That fix caused it.

**Showed.** In a small store whose hosts all had `--grants`, one with `--grace 5s` asked for a new epoch 215 times in 100 s. The store stayed full, and the whole cell stalled.

**Cause.** The epoch that [ends a jam](../651-ending-a-jam.md) starts at the frontier, and is refused if that is above the journal's floor. The frontier followed the other hosts, so a floor that trailed theirs never reached it.

**Fix.** The frontier does not pass a host that has just been told of a jam. The welcome says where a new epoch would start, and the host waits for its floor to get there before it asks.

**Cost.** Other tenants' windows wait for that host while it leaves the jam. If it dies or stays in its epoch, they wait for up to 10 s after its last welcome. The ship protocol's `Jam` has one more field.

**Test.** `TestBug2440AHostWithALongGraceLeavesItsJam`.
