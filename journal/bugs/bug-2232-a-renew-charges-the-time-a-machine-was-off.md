# Bug 2232: a renew after a forced exit charges the time that the machine was off

**Was open.** It came with [the new meaning of a forced reap](../612-what-a-forced-reap-says.md). Release 0.4.0 bills this case rightly.

**Found by** a model that tested the fix of bug 2362 from outside.

**Shows.** A sandbox had no tracker and no lease. After a forced exit the machine was off for 15 s. The daemon then renewed the restored sandbox, with no wake. It ran for 3 s and was billed 18 s, with nothing unresolved.

**Cause.** Any later renew overrules the reap, and the bill is then that of a plain restart, which charges the same. Untracked events name no boot, and the sandbox has left the list, so the biller never learns of the reboot.

**Fixed part.** [The list remembers the reap](../645-the-list-remembers-a-forced-reap.md). After a reboot, the journal marks the first renew `guessed`, and dates a stop with no time at the reap. A new journal under the old host name does neither.

**What failed.** Saving a wake before the renew caused [bug 2384](bug-2384-an-assumed-wake-took-a-sandbox-back.md). It also missed renews that were queued or out of order.

**Tests.** `TestBug2232…` in `internal/agent/journal`. One is expected to fail.

**How it ended.** Fixed. [The first event after a reboot says when the machine went down](../1321-a-renew-says-when-its-machine-went-down.md), and a new journal marks its first renew of a run that another began. The `TestBug2232…` tests now all pass.

**Area.** biller
