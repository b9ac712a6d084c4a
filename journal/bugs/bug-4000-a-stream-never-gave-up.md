# Bug 4000: a stream never gave up on an entry that no replica could read

**Area.** store

**Showed.** One entry was damaged on every replica. `plimsoll read` then waited past its `--timeout` in silence, while a filtered read named the entry after 10 s.

**Cause.** A replica opens a stream with a frame that has no entries, and the client took that for service. So each refusal after it began the patience again.

**Fix.** An opening that is followed by a refusal does not count. One that is followed by silence still does, since a slow link may need several tries for a frame.

**Test.** `TestBug4000AStreamGivesUpOnReplicasThatOpenItAndCannotGoOn`.
