# Bug 2307: converting held events again left out windows that had rounded to nothing

**Found by** a model that tested the fixes to delivery from outside.

**Showed.** After a meter was corrected, 1 of 4 units was invoiced.

**Cause.** The fix of bug 2051 kept only the amounts of an event's own row. The rest went back into the old meter's remainder.

**Fix.** Amounts that round to nothing are kept, added up by their dimensions, and become part of the next event. Under one last place stays with the old meter.

**Cost.** One more statement for each amount that is converted.

**Test.** `TestWindowsThatRoundedToNothingFollowTheMappingToo`.
