# Bug 2012: a queued meter took the next dimensions

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A meter and then a resize had one time, and both waited for the agent to restart. 500 tokens of the free plan were billed on the paid one.

**Cause.** A history's meters were admitted after all its other changes.

**Fix.** A history is admitted in the order given, as recorded changes are. Only a meter that has overtaken an earlier change goes last.

**Cost.** None.

**Tests.** `TestBug2012…` in `host`.

**Area.** trackers
