# Bug 174: an unsaved stop that a wrong clock dated got too many renews or none

**How it showed.** A sandbox ended while its daemon was down and the clock was an hour off. 4 s was billed as 34, and 46 s as 30. Found by a tester.

**Cause.** The missed renews were made up to the time as it was given.

**Fix.** The lookup of [bug 149](bug-149-tracker-guessed-at-its-history.md) gives its true time.

**Tests.** `TestATrackerBillsWhatRanThroughHardStarts`.
