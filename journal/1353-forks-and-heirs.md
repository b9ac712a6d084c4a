# Forks and heirs

Two bugs came from a fact that one party knew and threw away.

## That a run has forked

A damaged copy cannot compare its events with the log, so it passed for the original, and landed the rest of a run that an image had landed under new names (bug 2361). The image knew that the run had forked, but only in memory.

A journal now keeps its last 16 forked runs in its state, and gives them in each hello. At level 3 they go into the naming that brings the new names, so the cell never has those names without the fork. A damaged copy of such a run stalls.

**Not chosen.** A fork's id could have shown its parent, with no new state. But every copy must derive the same id, and those of release 0.5.0 would derive another, and land the events twice.

**What is left.** The cell does not know of a fork that release 0.5.0 found, or that no journal has yet reported.

## That an original was only dropped

A copy inherited once no other epoch was in the minimum, though a dropped original may be running (bug 2382). An exception covered only copies that were disposable themselves.

The store now decides, and the welcome has one bit. A list of how each epoch left would grow with the host's history, and an empty one from release 0.5.0 would read as permission. A dropped epoch blocks an heir unless a later epoch has gone on from its last event, or it is older than the copy's first ancestor.

A copy used to reconnect when the minimum shrank, and every five minutes. In a seeded test, a copy that had stopped doing so beside a dropped original missed that original's return and loss. The store now ends a waiting copy's session once the host's other epochs have left, and the polling is deleted. The first version did so at every departure, even before the welcome. Copies then kept withdrawing each other's new epochs, which the simulation caught.

The whole-cell simulation has neither clones of a running process nor forced exits, so both have seeded tests of the shipper against the real intake and ledger. Those catch three planted bugs.
