# A full follower never freed its disk

**How it showed.** It neither dropped old segments nor could start over from a checkpoint.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** It learnt that retention had moved on from entries, which it could not store. And both dropping segments and starting over wrote a file before they deleted any.

**Fix and cost.** A replica that cannot write drops what the leader has dropped. On a full disk the files go before the manifest is saved, and the log before a peer's checkpoint. A crash in between leaves segments that look missing until they are dropped again.

**Tests.** `TestAFullFollowerFreesWhatTheLeaderHasDropped`, which fails without the fix.

This entry was written afterwards, from the code. What else was tried is not known.
