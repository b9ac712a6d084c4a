# Bug 264: a moment of read errors left epochs that held the watermark

**Showed.** Every read of one busy host's journal gave `EIO` for 0.8 s. The host went from epoch 1 to epoch 9, and every saved event landed once. But epoch 2 held the watermark as `unreachable` to the end of the run, so no later window was closed, billed or archived. Also, 261 events landed under another epoch and seq, and some later events landed before earlier ones.

**Found by** the promise check, in its run of disk faults.

**Causes.** There were two.

1. A page that gave `EIO` twice counted as damaged at once, so the shipper went on around it under a new epoch.
2. A journal forgot a request for an epoch when it withdrew it, and the store had often enrolled it by then. That happened when the events to be carried were damaged meanwhile, as here, and when a `RESYNC` refusal came before the welcome. Release 0.2.0 withdraws in the same way; it was not run against this fault.

**Fix of the first.** A refused record gives its reader an error, and the host stalls and tries again (`refusals.go`). It is damage only once it has gone unread for a minute. The wait covers the events that were saved when it began, and lets go of each that is read. So many bad sectors share one minute, and a busy host whose reads all fail never goes on around anything. The check is in the one function that reads records, so the verdicts after a recovery no longer skip a refused event either. A start waits in the same way for a last commit that nothing vouches for, as that gap would take 65,536 seqs for good. So does an adopter's copy.

**Fix of the second.** The state keeps withdrawn requests with the epoch that they were made from, and each hello names them. The store closes such an epoch unless a copy has taken it over, or has landed or promised more under it. It does so only when another epoch keeps the host in the minimum, or the journal is sealed and has landed: the old epoch closed when the request was enrolled, so until then only the withdrawn one holds the watermark. The record outlasts that, for a recovery that forgets the closing.

**Cost.** The events after a lasting bad sector land a minute later, and so does an adoption of such a disk. A start after a power cut, with a bad last page, fails for a minute. The hello and the state have new fields.

**What remains.** Events that come back after the minute land after later ones. Waiting for ever would keep their order, and would leave all later events on a failing disk. A start goes on at once if it cannot read other records, and its list of sandboxes then says `incomplete`.

**Tests.** `shipper/readerror_test.go` and `shipper/withdrawn_test.go`. Four tests of lasting bad sectors had pinned the verdict at once. They now wait out the minute, check that nothing is given up in it, and assert what they did before.

**On real processes.** The promise check's run of disk faults passed once, with the same fault of 0.8 s in it. So did a run of 100 s whose only faults were 15 such spells of `EIO`, with one epoch for each of its four hosts. The code from before the fix failed that run: 39 enrolments, 1,240 events under other seqs, and 73 out of order.

**Still open.** `docs/promises.md` excused the order of events that come back after the minute, and a second reader judged that avoidable. `TestP2EventsThatAreRefusedForOverAMinuteKeepTheirOrder` shows it. No fix has been tried.
