# Bug 3860: a full store passes every host, window after window

**Area.** store

**Showed.** One host of three returned with 120 MiB to a store of 64 MiB, which filled. The cutoff then kept up with the clock, and each window closed empty and named all three hosts. No total was wrong.

**Cause.** A full store passes the hosts that wait for room, so that the biller's next close frees what retention keeps for it. That had two faults.

- It asked only whether some reader held the log back. Here the unsealed windows held the same entries, so no close could help.
- A host that had once been passed stayed so, though it waited for the store.

**Fix.** The leader passes such hosts only if the next close would free some of the log. At other times the cutoff waits for any host that waits for room.

**What is left.** The same run now names the healthy hosts in one window, and not in every one, since that close does free a little. The ledger does not know how many bytes. The store stays full until it is given room, as for any backlog that [outgrows its allowance](../../internal/store/intake/README.md#a-small-store).

**Rejected.** Keeping the backlog out of the reserve until the live hosts have finished the window names nobody. But with windows of an hour, a backlog that would have fitted then waits while live traffic fills the store.

**Tests.** `TestBug3860AFullStoreThatNoCloseCanFreePassesNoHealthyHost`, `TestBug3860TheCutoffStandsOnceAFullStoresCloseIsMade`.
