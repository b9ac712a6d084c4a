# Bug 2314: a remainder of a removed line holds later usage

**Found by** a model that tried other fixes from outside.

**Showed.** Three tokens of one model rounded to nothing, and that model was then taken out of the mapping. The tenant's next 900,000 tokens of another model were held and listed as `no_meter`.

**Cause.** The remainder joins the next event's origin, and an event is held if any part of its origin has no meter.

**Origin.** It came with the fix of bug 2307, which stays, since that bug was silent.

**Fix.** A remainder of less than one unit, whose line has no meter any more, stays with the meter that it had.

**Cost.** None.

**Test.** `TestTheRemainderOfALineThatHasLeftTheMappingHoldsUpNoLaterUsage`.
