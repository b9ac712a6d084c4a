# Bug 649: an old stop that the history had skipped ended a later run when it was given again

**Showed.** A history had a sandbox's first take and its present run, and not the runs between. A stop of one of those was given again. It was later than the first take, so it was kept, and it told the likeliest life as the last change. The running sandbox's resizes were then refused.

**Fix.** A duplicate is passed over if it would come last although a known change is dated after it.

**Test.** `TestBug649AnOldStopThatTheHistorySkippedEndsNoLaterRun`.
