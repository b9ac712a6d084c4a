# Bug 2127: a recovery without the bills forgot that a cell had been resumed

**Found by** a model that looked for other ways into bug 2290.

**Showed.** The archive ended between a cell's drop and its resumption. `--confirm --no-bills` passed while the cell refused its running host, so windows could close without that host's events. No biller said so. The refusal also advised a second database, which charges leases twice.

**Cause.** Only `--bills` looked at the cell's mark.

**Fix.** `--confirm` is refused while the cell has the mark and no bills. A biller warns each minute of a cell that it bills and that has the mark. The refusal names `--resume-cell`.

**Not done.** The biller does not stall. A cell with no hosts has the mark also while another biller or database drops it, and a stall would stop the whole fleet's bills. A host that is refused then has never enrolled, or has left, and keeps its events.

**Cost.** A biller asks each cell for its status every 5 s.

**Test.** `TestBug2127ARecoveryWithoutTheBillsLeavesOutNoHostOfAResumedCell`.

**Area.** biller
