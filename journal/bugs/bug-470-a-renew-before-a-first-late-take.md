# Bug 470: a renew just ahead of a slow clock went before a first take that its stop had overtaken

**Showed.** A host's wall clock was an hour slow. A sandbox's hibernate was saved, and then its claim, which was dated 0.8 s before that. A renew that was dated 90 s ahead of the clock was placed 3,510 s early.

**Found by** the promise check, with seed 81200.

**Cause.** The fix of [bug 413](bug-413-a-renew-before-a-stopped-run.md) keeps when a stopped sandbox's run began, and lets a late take lower that. A stop of a name that the list had never had left nothing to lower.

**Fix.** The late take then begins the run.

**Cost.** As in bug 413, a true renew from an earlier run, which is as late as the clock is slow, now goes by that clock here too.

**Test.** `TestP9ATimeJustAheadOfASlowClockDoesNotPrecedeATakeThatItsStopOvertook` failed before the fix. No tester has tried it.
