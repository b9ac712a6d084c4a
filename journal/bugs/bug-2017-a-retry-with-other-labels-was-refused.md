# Bug 2017: a retry with other labels was refused

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A saved meter was given to a later tracker with another label. It was refused with the advice to give it a new time, which billed it twice.

**Cause.** The journal's hash of an event covered its labels.

**Fix.** [The hash of a tracker's change leaves them out](../610-which-meters-are-the-same.md).

**Cost.** None.

**Tests.** `TestBug2017…` in `host`.

**Area.** trackers
