# Bug 211: an unresolved entry that only a replay found was lost

**Showed.** A late stop had its renews read again, and the biller stopped before a checkpoint. Retention dropped the renews. The restart went on from a guess, with no `not_retained`. A tester suspected it.

**Cause.** A restart bills the closed windows again, and threw away all that they gave.

**Fix.** An entry that the database lacks goes on the next window to close, also from a tenant's part. Checkpoints keep it until then.

**Cost.** Each start reads the entries of the windows since its base checkpoint. A replay that slices time otherwise may list a sandbox a second time.

**Test.** `TestP9RenewsThatAreDroppedBeforeAReplayAreUnresolved`.
