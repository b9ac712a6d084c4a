# Bug 745: a Go tracker misdates a late change by a clock that its journal never saw

**Showed.** A tracker adds an uptime only to a change that is under a second old. Under a clock that was 30 s slow, 10 s were billed as 40 s. Release 0.3.0 was right. A real journal looks at the clock even in an append that it refuses, so this needs a wrapper that fails first.

**Fix.** None yet. The tracker could keep its clock's spans, as the Python client does.

**Test.** `TestBug745ALateChangeByAClockThatOnlyTheTrackerSawIsBilledFromItsTrueTime`.

## Closed

The tracker now keeps its clock's spans (`wallspans`), and the test's bill is exact for four errors. The journal is told that the uptime was deduced, and marks the event if another clock can have given the time. See [370](../370-one-rule-for-callers-times.md).
