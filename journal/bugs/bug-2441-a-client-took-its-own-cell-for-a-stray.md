# Bug 2441: a client took its own cell for a stray

**Found by** a model that tested the fix of bug 2428 from outside. That fix caused it.

**Showed.** A biller stopped at its restart, though its list had a present member. The list had two removed replicas under other names than they had advertised. Commands also refused the final list of a cell that was growing from one replica to five, or had been restored at new addresses.

**Cause.** Every address that the cell did not know by name counted against it, even that of an empty replica which answered. The biller did not use the ids in its database.

**Fix.** A list with an empty replica is not checked, since it may be ahead of its cell. A biller that has had no usable answer for 5 s accepts any of its database's cells.

**Cost.** Fewer strays are caught, though more than in release 0.4.0.

**Undone.** Each removed replica that was not in the list also accounted for one unknown address. That brought back bug 2428 for any stray whose cell had removed a replica.

**What is left.** A command or a new client still waits if most of its list is down and was never in the cell. It waits if most of its list is removed replicas under other names than they advertised, which `TestBug2441ANewClientListsRemovedReplicasUnderOtherNames` expects as a known bug. It also waits if most of its list was removed from a cell that still runs release 0.4.0, so upgrade the replicas first. `windows` and `read` then say only that no replica has answered.

**Tests.** `TestBug2441OnePresentMemberIsEnough`, `TestBug2441TallyKnowsItsCellAmongAddressesThatAreDown` and `TestBug2441ACellGrowsFromOneToFiveUnderItsFinalList`.

**How it ended.** One address is enough for a client that [names its cell](../1350-a-cell-is-named.md). With no name, the error gives the `--store` to use. The test is `TestBug2441OnePresentMemberOfANamedCellIsEnough`.
