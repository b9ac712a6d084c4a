# Bug 2212: meters on a wake lost their dimensions

**Found by.** A model that tested these fixes from outside.

**Showed.** A sandbox woke on its own host with no dimensions. Meters on that wake and on later resizes were billed on no line.

**Cause.** The fix of [bug 2003](bug-2003-a-returning-sandbox-got-its-old-gpus.md) left those events' sets to the biller, which gives a meter only its own event's dimensions.

**Fix.** A take or resize with meters states the dimensions that this host last knew.

**What failed.** A separate event for the meters was rejected, since a history from before the upgrade would be billed again.

**Cost.** If another host has changed the dimensions, such an event changes them back; see [bug 2208](bug-2208-a-meter-misses-another-hosts-dimensions.md). Sizes are never brought back.

**Tests.** `TestBug2212…` in `host`.

**Area.** trackers
