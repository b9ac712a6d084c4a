# Bug 18: a retry on a restored or new journal landed again

**Showed.** A journal was restored or replaced while its sandboxes ran. The daemon sent its history again, with the same ids and times, and a meter of 100 was billed as 200.

**Found by** the review of release 0.2.0.

**Cause.** Ids were known only to the journal that had saved them.

**Fix.** A welcome says how far each epoch of the host has landed. A journal that lacks some of those events reads them from the cell's log before it ships, and keeps their ids in files of their own. A retry is then a duplicate, and an event that never landed is saved as usual.

A retry that was saved before that reading, as while cut off, gets a name in a run that the store never waits for, and a new epoch carries the rest. An adopter does the same, so an old disk does not land what its replacement has.

An event that landed with a local id is known by its content and exact time. A journal with local ids that knows itself for a copy or a replacement answers 503 for events from before its start until it has read the log. If the log may have lost some of the events, the horizon moves up to `--retain`.

**Cost.** One more connection, and a read of the host's part of the log, for each journal that is new to a host or has a copy. Two fields in the welcome, and two kinds of file. It needs the new replicas.

**What remains.** A retry is not recognised if it was saved while cut off and its first try has left the log, if it has a local id and no time, or if two copies are connected at once and both get it. Of over 4,096 separate stretches of saved retries, renews with no meter are sent again, and beyond 4,096 of the rest so are those.

**Tests.** `shipper/recall_test.go`, and `retryOnEveryDisk` in the simulation.

**Area.** agent
