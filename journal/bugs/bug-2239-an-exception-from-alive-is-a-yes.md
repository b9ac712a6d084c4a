# Bug 2239: an exception from `alive` counts as a yes

**Found by** a model that tested from outside.

**Showed.** A dead sandbox that the history left out was billed 30 s for 1, and never ended.

**Cause.** The Python and TypeScript clients vouch for a listed sandbox unless `alive` says no.

**Fix.** None yet. Vouching only after a yes was tried and undone: one passing exception would then end the bill of a live sandbox for good. Asking about a made-up name does not help, since a runtime that is briefly down raises for that too.

**How it ended.** The start takes the running sandboxes as a list, so `alive` vouches for nothing, and an exception is only a missing renew. The tests are `test_bugs_2201_and_2239…` in Python, and its twin in TypeScript.

**Area.** trackers
