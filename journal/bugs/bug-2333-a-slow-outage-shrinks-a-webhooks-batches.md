# Bug 2333: an outage with slow errors shrinks a webhook's batches to one row (open)

**Found by** a model that tested the fix of bug 2325 from outside. The fix of bug 2316 caused it.

**Showed.** A gateway answered 502 after 1.1 s, for 45 s. The endpoint then took two requests a second, and got 96 of 3,000 rows in 55 s. Release 0.4.0 delivered all in 20 s. No row was lost.

**Cause.** Batches shrink all through an outage, though no size succeeds, and grow by only 1/128 with each success.

**Why it is open.** No fix has been tried, and no test shows it. Bug 2316 was worse, since no row ever arrived.
