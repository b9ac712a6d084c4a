# Bug 2239: an exception from `alive` counts as a yes (open)

**Found by** a model that tested from outside.

**Showed.** A dead sandbox that the history left out was billed 30 s for 1, and never ended.

**Cause.** The Python and TypeScript clients vouch for a listed sandbox unless `alive` says no.

**Fix.** None yet. Vouching only after a yes was tried and undone: one passing exception would then end the bill of a live sandbox for good. An exception could count as a no if a made-up name gets one too.

**Tests.** None yet.
