# Bug 2431: `host retire` believed a cell that was being recovered

**Found by** a model that tested from outside. Release 0.4.0 has it too.

**Showed.** The survivor knew only a host's retired epoch, and the disk had the only copy of the next one's events. The command exited 0, which says that the disk can be wiped.

**Cause.** It took the list of epochs for complete.

**Fix.** It exits 1 until the recovery is confirmed. The host still retires.

**Cost.** The command must be repeated after the confirmation. If the operator confirms without bringing that disk back, the cell still knows nothing of it.

**Test.** `TestBug2431RetireCallsNoDiskSafeToWipeDuringARecovery`.
