# Suspicions about the billing rules

**After a recovery, a sandbox whose events were lost is charged as if they had landed, with nothing unresolved.** The first half is so, and is right: those events happened, and a closed row rests on them. The second half is not. A checkpoint with events of an open window is dropped when its cell is recovered, so no row rests on those. A closed window that lacks an event in the new life has another count, and is recorded as `resealed`; so is one whose parts were closed with it. `TestP9AnEventThatARecoveryLosesIsNeverChargedSilently` loses a claim at 300 random points, and the sandbox is charged exactly when its window is listed.

The entry names no tenant, since the biller keeps a window's counts and not its events. Windows that `--from` left out, and those that format 2 closed for several cells, have no count to compare. An event lost from one of those still gives its sandbox's true terms.
