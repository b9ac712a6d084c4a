# Bug 2326: `archive verify` passed a day-old archive that had lost every manifest

**Found by** a model that tried other fixes from outside.

**Showed.** A folder's `manifests/` was deleted. After 23 hours `verify` failed, and after 25 it passed.

**Cause.** The fix of bug 2323 took age alone as proof of a lifecycle rule.

**Fix.** The windows are missing if any Parquet file is left, or if the archive is a folder.

**Cost.** A folder that was emptied on purpose needs a `--since` after its last window. A bucket that has lost all its old windows still looks like one whose windows expired, and gets only a note.

**Test.** `TestAnOldArchiveWithNoManifestPassesOnlyIfALifecycleRuleExplainsThat`.
