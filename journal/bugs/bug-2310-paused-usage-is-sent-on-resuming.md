# Bug 2310: usage from a subscription's pause was sent with a date that no invoice covers

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** It was held during the pause, and sent when the subscription resumed.

**Cause.** The period before the new billing anchor was taken to have an invoice.

**Fix.** An event that was held for lack of an invoice is `too_late` if it precedes such an anchor. A pause that `deliver` never saw, or that ends with no new anchor, still goes unnoticed.

**Cost.** None.

**Test.** `TestUsageFromAPauseIsNotSentWithItsOwnDateOnResuming`.

**Still open.** The fix relies on the event having been listed during the pause. It is sent to no invoice, unlisted, if `deliver` was down or the row was unmapped until the subscription resumed, or if another hold replaced that listing.
