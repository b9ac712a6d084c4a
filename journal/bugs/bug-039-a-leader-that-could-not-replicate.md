# A leader that could not replicate kept the lead

**How it showed.** Large packets were lost while heartbeats passed, or an entry of grants was larger than a frame.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** A leader judged itself by heartbeats alone. An entry took up to 1,024 requests of any size.

**Fix and cost.** A leader steps down when no entry gets further for 5 s, beyond what disks and links explain, and a majority could go on without it. Its patience doubles each time, so a cell of thin links settles. An entry takes no more requests once they have added 1 MiB.

The first fix had only the stepping down, with which both cases pass. A reread added the limit, since the next leader could build the same entry. One request is never split, and a correction of a recovery's watermark repeats all its bills in one, so bills of over 32 MiB would still not fit.

**Tests.** `TestALeaderThatCannotSendEntriesStepsDown` and `TestAnEntryOfGrantsIsLimitedByItsBytes`. Both fail without the fix. Also `TestACellWhoseEntriesAllTravelSlowlySettlesOnALeader`.
