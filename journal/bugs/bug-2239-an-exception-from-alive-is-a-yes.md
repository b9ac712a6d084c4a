# Bug 2239: an exception from `alive` counts as a yes (open)

**Found by** a model that tested from outside.

**Showed.** A dead sandbox that the history left out was billed 30 s for 1, and never ended.

**Cause.** The Python and TypeScript clients vouch for a listed sandbox unless `alive` says no.

**Fix.** None yet. Vouching only after a yes was tried and undone: one passing exception would then end the bill of a live sandbox for good. Asking about a made-up name does not help, since a runtime that is briefly down raises for that too.

**Tests.** `TestBug2239…` in `internal/testing/e2e/kittest` is expected to fail.
