# Bug 2207: the rarest histories are misbilled

**Found by.** A model that read the manual's limits as faults.

**Showed.** About one generated history in 35,000 is billed wrongly by up to a lease, with nothing listed.

**Cause.** Each leaves the same events as a common history: an unnoted death before a reboot or wake, a bare stop after the next start, or two wrong clocks within 100 ms.

**Fix.** None. Listing these would also list every sandbox of a healthy host that reboots.

**Cost.** None.

**Tests.** `TestBug2207…` in `internal/agent/tracker` is expected to fail. It used to require the wrong bills.

**How it ended.** [Undated runs are listed](../1330-undated-runs.md). Three of the four histories are now listed, among them the bare stop after the next start. The fourth is off by 33 ms at each of four changes, which is within the clocks' skew. `TestBug2207…` passes.

**Area.** trackers
