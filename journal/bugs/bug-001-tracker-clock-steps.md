# The tracker counted time by the wall clock

**How it showed.** The clock was an hour slow for a second, and 4 s was billed as 3,593. After a fast clock, a restart renewed a sleeping sandbox. Found by the review of release 0.2.0.

**Cause.** A step forward looked like missed renews. And a start sorted the history by time, which put a hibernate before its start.

**Fix.** The tracker keeps every time by the monotonic clock, and `timeline` converts. An event is dated as the wall clock then showed, which is what
the journal knows how to correct. If the wall clock comes back to where it was, unsaved events from between are dated by that, since the journal may have
been down throughout. Time before a tracker's start is counted by the journal's clock, which the list now gives. The history keeps its order, unless sorting it
makes a likelier life: 0.2.0 did not ask for any order.

**Cost.** Two resizes that a history has the wrong way round are taken as given. A suspension is charged only up to the lease. A change that was dated by a wrong clock which neither
the tracker nor the journal ever saw keeps that time: nothing tells it from a late one.

**Tests.** `TestATrackerBillsWhatRanThroughAnyTrouble`, and "a history that a fast clock dated" in `TestATrackerSavesOnlyWhatRan`.
