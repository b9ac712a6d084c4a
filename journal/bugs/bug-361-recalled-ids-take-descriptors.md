# Bug 361: each reading of another journal's ids left an open file for a day

**Showed.** Only in a test. Two journals of a host that take turns read each other's ids about once a minute. Each reading left a file, which stayed open for `--max-late`. That is 1,440 a day, so under a limit of 1,024 open files an agent could neither ship nor start.

**Found by** a reread of the code.

**Cause.** The files `ids-recalled-*` were never merged, as a recall had been thought rare.

**Fix.** The job that merges a journal's own files of ids merges these too, under the same limits of span and room. A merged file is named after its newest source, so the last word on a key still wins after a restart. A temporary file of theirs no longer passes for a damaged one.

**Cost.** A recalled id can be kept for a quarter of `--max-late` longer, and a budget that runs out drops more of them at once. The files' names have a level. No release has had the old names.

**Tests.** `TestP8DaysOfReadingsKeepFewFilesAndEveryRecentID` has at most 32 files through two days of readings, and fails without the fix. `TestP1APowerCutInAMergeLosesNoRecalledID` cuts the power at each step.
