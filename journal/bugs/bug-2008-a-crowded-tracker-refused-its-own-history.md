# Bug 2008: a crowded tracker refused its own history

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** 40,000 sandboxes got distinct dimensions by resizes. After a restart nothing was saved for 181 s, and the retries brought back old sizes as in [bug 2007](bug-2007-a-long-stall-undid-resizes.md).

**Cause.** Resizes are never refused, so their terms can pass the tracker's limit. The same sandboxes' takes were then refused in a history.

**Fix.** A history is measured without its terms, so whatever was confirmed fits again.

**What failed.** Refusing the resizes was rejected, since their old sizes would be billed.

**Cost.** A history can take the agent past its limit of memory, as far as the resizes had.

**Tests.** `TestBug2008…` in `internal/agent/hosted`.

**Area.** trackers
