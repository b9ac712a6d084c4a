# Bug 5007: windows whose cuts have expired close as empty

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** Retention had cut the log inside a host's past absence. A new database at the cutoff, with the `--from` that was suggested, closed 7 windows with 0 of 137 tokens.

**Cause.** A cut that was before the stream was taken for an empty one. The check compared only with the stream's first watermark.

**Fix.** A window whose cut is before the stream stays open. The error suggests the stream's first cutoff.

**Test.** `TestBug5007ANewDatabaseClosesNoWindowWhoseCutIsGone`.
