# Bug 2409: after a recovery, adopting a disk again landed nothing and stalled nothing

**Found by.** A model that tested this release's candidate from outside.

**Showed.** A host was declared lost, and its disk was later adopted with `--out-of-use` and billed. The survivor knew the loss and not the adoption. A second adoption exited 0, and the event was in the new log nowhere. A restored billing database closed its window without it, and with no mark.

**Cause.** Billed events of a lost epoch were written off, on the belief that the loss had been declared again during the recovery. This loss was the old one, which ended before their window.

**Fix.** While billed windows are still unsealed, only a loss that reaches the end of the bills writes events off. Otherwise an epoch stalls as `damaged`, and declaring it lost marks their windows. The events cannot land again, since only the deleted copy had their moved times.

**Cost.** One more `declare-lost`.

**Test.** `TestBug2409ALossFromBeforeARecoveryExcusesNoEventThatWasBilledAfterIt`.
