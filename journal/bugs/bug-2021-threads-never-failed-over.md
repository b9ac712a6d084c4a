# Bug 2021: threads never failed over

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** Three threads shared a Python `Cell`, and all stayed on a frozen replica. `Biller` did the same.

**Cause.** Each failed call rotated the shared list, so three calls brought it round again.

**Fix.** A call moves on only if the address that failed is still the present one.

**Cost.** None.

**Tests.** `test_bug_2021…`.

**Area.** trackers
