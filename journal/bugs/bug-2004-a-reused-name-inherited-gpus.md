# Bug 2004: a reused name inherited GPUs

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A GPU sandbox died unseen, and one with no GPU started under its name. At most 17 GPU-seconds were billed as 109.

**Cause.** A start had empty sets only if the tracker knew of earlier ones. Otherwise rule 3 took the claim for a repeat of the open stay.

**Fix.** Every start states both sets, empty if need be, and so do its renews.

**Cost.** Readers see empty `sizes` and `dimensions` on those events.

**Tests.** `TestBug2004…` in `host`.

**Area.** trackers
