# Bug 2230: late meters revived a sandbox that died in a forced exit

**Found by** a model that tested an attempt at [bug 2231](bug-2231-metered-renews-leave-a-forced-reap-standing.md) from outside. No release has the bug.

**Showed.** A sandbox with no tracker died in a forced exit. Two renews that only carried meters came later, 2 s apart. With no lease it was then charged without end, and no list showed it.

**Cause.** The biller took such renews for life once they had gone on for over a second.

**Fix.** That rule is undone. [Within a lease, an older rule still revives the sandbox](bug-2235-a-meter-within-a-lease-overrules-a-forced-reap.md).

**Cost.** Bug 2231 is open again.

**Tests.** `TestBug2230…` in `internal/agent/journal`, and one of `billingtest.TrackedCases`.

**Area.** biller
