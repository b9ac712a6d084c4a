# Bug 142: after a slow boot, a new start was taken for one from before the outage

**How it showed.** A host booted an hour slow, and a sandbox started while its daemon was down. 17.2 s was billed as 2.1. Found by a tester.

**Cause.** The start's wall time was compared with the outage's true times.

**Fix.** The lookup of [bug 149](bug-149-tracker-guessed-at-its-history.md) gives its true time.

**Tests.** `TestATrackerBillsWhatRanThroughHardStarts`.
