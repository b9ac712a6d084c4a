# Bug 2427: `host retire` let a disk be wiped before the archive had its events

**Found by** a model that read the manual's warnings.

**Showed.** The command exited 0 while the archiver was down. If the disk was then wiped and the cell destroyed, the events were gone, and with no notice if the archive had never heard of the host.

**Cause.** Only the manual said to wait, and nothing showed when the wait was over.

**Fix.** An archiver tells the leader of each checkpoint that it has saved, and the command waits until every registered archiver has passed the retirement. Registered positions would not do: they wait for a window to seal, so one absent host would stop every retirement.

**Cost.** In an archived cell, the command takes up to `--every` (10 s) longer. An archiver of release 0.4.0 only registers positions, so until it is upgraded, the wait lasts until the window has sealed. While an archiver is down, the command needs `--no-archive`. Two tests and the audit's recovery stop the archiver on purpose before they retire a host, and now give that flag.

**What is left.** `host adopt` and `--retire-on-exit` do not wait, and neither does a command whose cell is led by release 0.4.0. The cell is not told the agents' `--max-late`, so it cannot refuse a `--retain-min` or an archive's `--retain` that is shorter. A late event that then lacks its history is listed as unresolved.

**Test.** `TestBug2427RetiringAHostWaitsUntilTheArchiveHasItsEvents`.
