# Bug 841: the checker ran out of time beside a destroyed replica

**Cause.** At the end of a run, the checker asks for up to 50 manifests again. While a replica is dead, a client waits over 3 s for it before accepting `cursor_expired`. After 25 minutes of `disposable` with seed 22, about 25 of those windows had expired. Asking for them in turn outlasted the checker's minute, so the run failed before its audits and P9.

**Fix.** The checker asks for the same manifests side by side, within the same minute.

**Test.** `TestManifestsAreAskedForAgainSideBySide`.
