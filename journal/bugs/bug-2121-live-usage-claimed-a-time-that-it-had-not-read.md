# Bug 2121: live usage claimed a time that it had not read

**Found by** the black-box check, once its consumers met a biller's faults: `consumers-billers`, seed 873329.

**Showed.** For two seconds after a biller was cut off from a cell, `/v1/usage` gave the present as `as_of`, named no silent cell, and lacked a resize. No bill was wrong.

**Cause.** The last page had an event that was dated ahead. Its time counted as read, up to the time of each request.

**Fix.** It counts only up to the time at which its page was folded. That costs a reading of the clock for each cell in each fold.

**Test.** `TestBug2121LiveUsageDoesNotPassTheReadingOfTheLastPage`.
