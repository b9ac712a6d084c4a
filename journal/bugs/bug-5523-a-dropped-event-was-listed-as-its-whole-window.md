# Bug 5523: a dropped event was listed as its whole window

**Area.** delivery

**Found by** a model that tested the fix of bug 5043 on real processes. Release 0.6.0 dropped the event in silence.

**Showed.** One tenant's 70 tokens were waiting when `from` was set too late and put back. `skipped` then said to bill the window, of which Stripe had another tenant's 5,000.

**Cause.** The event was removed, and only its window was recorded.

**Fix.** The event is kept unlisted, and is sent if `from` is put back. It is dropped, with a line in the log, once it is too old for Stripe. It is still sent if another row has its window listed and settled, so that finding says to leave out what is listed on its own (reported as bug 5583).

**Test.** `TestBug5523AWaitingEventIsSentOnceFromIsPutBack`
