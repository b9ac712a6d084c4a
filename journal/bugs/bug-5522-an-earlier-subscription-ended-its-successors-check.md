# Bug 5522: an earlier subscription ended its successor's check

**Area.** delivery

**Found by** a model that tested the fix of bug 5045 on real processes. No release has this bug.

**Showed.** A new plan was made, and the old one cancelled 2 s later. Both billed on the same day of the month. 1,000 tokens of the new plan were on no invoice, and were never listed.

**Cause.** A period was cut short by any ended subscription with the same dates, so only those 2 s were compared.

**Fix.** It is cut only if every subscription with those dates has ended, and then at the last end. Telling them apart by their starts was tried, and fails where a period's start is a guess.

**Test.** `TestBug5522AnEarlierSubscriptionOfTheSameDatesEndsNoCheckOfItsSuccessor`
