# Bug 2128: a Go tracker's start returned before it had renewed what `Alive` vouched for

**Found by** CI, under the race detector.

**Showed.** `TestATrackerGoesOnFromOneOfRelease03` billed a sandbox to second 56, where it ran to 200, in about one run of 75 on busy cores.

**Cause.** A yes for a sandbox that the history left out only made its renew due. `Track` returned, and a `Close` that came at once could stop the asking first.

**Fix.** The start asks about those sandboxes, and saves their renews, before it returns.

**Cost.** `Track` waits for one more answer for each, within its limit of a second.

**Test.** `TestBug2128ATrackerThatClosesAtOnceHasRenewedWhatAliveVouchedFor` fails every time without the fix.

**Area.** trackers
