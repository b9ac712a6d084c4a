# Bug 2560: `archive verify` passed without `windows.json`

**Found by** a model that tested from outside.

**Showed.** With that file deleted, `verify` exited 0. It could then no longer tell whether the last windows were gone too.

**Cause.** An archive without the file passed for one of release 0.4.0, which wrote none.

**Fix.** Only this release's `contents.json` names the newest checkpoint. The archiver now writes `windows.json`, empty if need be, before its first such `contents.json`. So `verify` knows when the file must be there, and names it. A running archiver writes it again.

**Cost.** One more small write for each archive.

**Tests.** `TestBug2560AMissingRangeOfWindowsIsNamedAndWrittenAgain` and `TestBug2560AnEarlierReleasesArchiveIsSoundThroughoutItsUpgrade`.
