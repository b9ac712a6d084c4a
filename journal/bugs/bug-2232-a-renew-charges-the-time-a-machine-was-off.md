# Bug 2232: a renew after a forced exit charges the time that the machine was off

**Open.** It came with [the new meaning of a forced reap](../612-what-a-forced-reap-says.md). Release 0.4.0 bills this case rightly.

**Found by** a model that tested the fix of bug 2362 from outside.

**Shows.** A sandbox had no tracker and no lease. After a forced exit the machine was off for 15 s. The daemon then renewed the restored sandbox, with no wake. It ran for 3 s and was billed 18 s, with nothing unresolved.

**Cause.** Any later renew overrules the reap, and the bill is then that of a plain restart, which charges the same. Untracked events name no boot, and the sandbox has left the list, so the biller never learns of the reboot.

**Not tried.** A fix has to give the biller the boots of the reap and of the renew, which changes what a journal saves. Undoing the rule would reopen bugs 2362 and 2363, which take no reboot. A daemon that sends a wake when it restores a sandbox is billed rightly.

**Test.** `TestBug2232…` in `internal/agent/journal`, which is expected to fail.
