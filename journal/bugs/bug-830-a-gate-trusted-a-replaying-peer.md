# Bug 830: a restart gate trusted a peer that had yet to replay a change of members

**Symptom.** None was seen; it was found by reading. A disk from before a change of voters could pass its gate without the new voter, which alone had some committed entries.

**Cause.** A peer that restarts from an earlier checkpoint names the old voters in its hello until it has replayed the change. Its report counted.

**Fix.** The hello says that the sender is replaying, and such a report does not count. A peer of release 0.3 does not say so: see bug 2426.

**Test.** `TestP1AnOldDiskWaitsForAPeerThatHasYetToReplayASwap` sets that peer's state by hand, and fails without the fix.
