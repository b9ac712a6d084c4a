# A power cut brought an older export back

**How it showed.** `read -o` had exited 0. After the cut, the file was the older one, or was missing.

**Found by.** The review of release 0.2.0.

**Cause.** The directory was not synced after the rename.

**Fix and cost.** It is, and a failure exits 1. If the directory can be written and not opened, every file system is synced instead.

**Tests.** `TestAnExportSucceedsOnlyOnceItsNameIsSynced`.
