# Bug 4020: A void missed an adjustment of its first window

**Found by** a model that tried month end on real processes. No release has it.

**Area.** biller

**Shows.** A sandbox was charged 1.5 s, and a late reap took back 1 s. A void from the sandbox's claim then refunded 1.5 s, which left the tenant at −1 s. `bills --unresolved` listed nothing. It needed a state so large that the biller saves it only now and then, and a void within those seconds or minutes.

**Cause.** A void reads the stays from the last checkpoint, and waits if a later row adjusts its range. That check compared the start of the adjusted window with `--from`, so it passed over the window that `--from` is inside. `bills --explain` begins only at the ends of windows, and was right.

**Fix.** The check begins with the window that has `--from`.

**Test.** `TestNoRowIsExplainedByACheckpointFromBeforeItsAdjustment` now also begins inside the window.
