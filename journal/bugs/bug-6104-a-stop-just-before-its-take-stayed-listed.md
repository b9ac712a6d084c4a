# Bug 6104: a stop that was dated just before its take left the sandbox listed

**Area.** agent

**Found by** a model that tested the fix of bug 5020 with no tracker.

**Showed.** An untracked reap was dated 20 ms before its claim. Nothing was charged, by billing rule 5, but the journal listed the sandbox as running, and marked it after a reboot.

**Cause.** The table took the reap for a late one of an earlier run.

**Fix.** A stop from up to a second before a take ends that take's run, unless the table knows of an earlier run that was open, or may have forgotten one. One renew lists the sandbox again.

**Cost.** If the stop did belong to a sleeping sandbox of the same name, the new one is unlisted until its first renew.

**Test.** `TestBug6104…`.
