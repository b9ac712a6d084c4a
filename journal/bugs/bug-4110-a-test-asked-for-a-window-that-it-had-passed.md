# Bug 4110: a test asked for a window that its reader had passed

**Area.** store

**Showed.** On a busy machine, `TestHistoryGivesWayOnlyOnceItsReaderHasPassedIt` failed with "the window is sealed and no longer retained".

**Cause.** The test moved its reader past the last sealed window, and asked for that window again until the watermark moved. A full store may drop the entry that sealed it in between. In 80 tries that waited 2.5 s after the move, the window had expired in 15, and the reader's cursor in none.

**Fix.** The test remembers the last manifest, and asks only for later windows. It still fails if one of those has expired.

**Test.** `TestHistoryGivesWayOnlyOnceItsReaderHasPassedIt`, which fails if retention goes 25 entries past the reader.
