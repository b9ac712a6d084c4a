# Bug 2110: a test packed entries that it then replaced

**Found by** a model that ran CI on release 0.4.0.

**Showed.** `TestReadsSyncsAndRetentionOverlapAppends` said "read a wrong entry" in 4 of 1,500 runs on 32 cores.

**Cause.** The test was wrong. It packed any closed segment, and then replaced that segment's last entries, although `Pack` takes only committed ones. A read of a packed segment takes the data from the file and the term from the log, so one that overlapped the replacement paired old data with the new term.

**Why a replica cannot do that.** `packSegments` packs or takes files only up to `View.Stored`, which is applied and so committed, and Raft never replaces a committed entry. A recovery does cut committed entries. But it stops Raft and waits for every job first, so nothing that passes terms on is reading then.

**Fix.** The test packs only entries that it will not replace. Its appends, reads and checks are the same. The fix costs nothing.

**Test.** `TestReadsSyncsAndRetentionOverlapAppends`.
