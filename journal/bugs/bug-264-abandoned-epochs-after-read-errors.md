# Bug 264: a moment of read errors left epochs that held the watermark (a limit)

**Showed.** Every read of one busy host's journal gave `EIO` for 0.8 s. The host went from epoch 1 to epoch 9, and every saved event landed once. But epoch 2 held the watermark as `unreachable` to the end of the run, so no later window was closed, billed or archived. Also, 261 events landed under another epoch and seq, and some later events landed before earlier ones.

**Found by** the promise check, in its run of disk faults.

**Causes.** There were two.

1. A page that gave `EIO` twice counted as damaged at once, so the shipper went on around it under a new epoch.
2. A journal forgot a request for an epoch when it withdrew it, and the store had often enrolled it by then. That happened when the events to be carried were damaged meanwhile, as here, and when a `RESYNC` refusal came before the welcome. Release 0.2.0 withdraws in the same way; it was not run against this fault.

**Fix of the first.** A refused record gives its reader an error, and the host stalls and tries again (`refusals.go`). It is damage only once it has gone unread for a minute. The wait covers the events that were saved when it began, and lets go of each that is read. So many bad sectors share one minute, and a busy host whose reads all fail never goes on around anything. The check is in the one function that reads records, so the verdicts after a recovery no longer skip a refused event either. A start waits in the same way for a last commit that nothing vouches for, as that gap would take 65,536 seqs for good. So does an adopter's copy.

**Fix of the second.** The state keeps withdrawn requests with the epoch that they were made from, and each hello names them. The store closes such an epoch unless a copy has taken it over, or has landed or promised more under it. It does so only when another epoch keeps the host in the minimum, or the journal is sealed and has landed: the old epoch closed when the request was enrolled, so until then only the withdrawn one holds the watermark. The record outlasts that, for a recovery that forgets the closing.

**Cost.** The events after a lasting bad sector land a minute later, and so does an adoption of such a disk. A start after a power cut, with a bad last page, fails for a minute. The hello and the state have new fields.

**What that left.** Events that came back after the minute landed after later ones: see the third fix. A start goes on at once if it cannot read other records, and its list of sandboxes then says `incomplete`.

**Tests.** `shipper/readerror_test.go` and `shipper/withdrawn_test.go`. Four tests of lasting bad sectors had pinned the verdict at once. They now wait out the minute, check that nothing is given up in it, and assert what they did before.

**On real processes.** The promise check's run of disk faults passed once, with the same fault of 0.8 s in it. So did a run of 100 s whose only faults were 15 such spells of `EIO`, with one epoch for each of its four hosts. The code from before the fix failed that run: 39 enrolments, 1,240 events under other seqs, and 73 out of order.

**Third fix.** `docs/promises.md` excused the order of events that come back after the minute, and a second reader judged that avoidable. The journal still takes a new epoch then, so that one declaration gives up just the refused events. But the new epoch sends nothing that was saved after one of them while an epoch owes it (`limitByRefused`). The wait ends when the device gives it, a copy lands it, its loss is declared, or the journal is sealed. A sealed journal does not wait, because its disk may be about to go and a rescuer could declare the rest lost.

**Its cost.** The later events stay on a failing disk, and fill it, until an operator acts. The cell's watermark waits for that operator in any case. The host reads the bad sector every 2 s meanwhile, and shows as `host_disk` beside the `damaged` epoch.

**Its tests.** `TestP2EventsThatAreRefusedForOverAMinuteKeepTheirOrder` now has two gaps, a restart and a host that was declared lost. `TestP1EventsWaitBehindRefusedOnesOnlyUntilAnOperatorActs` is new. `TestP1AnUnreadableSectorLosesOnlyItsRecords` and `TestP1AnUnreadableTailIsNotCut` wanted the later events to land by themselves, which is the bug. They now check that none does, declare the loss, and assert what they did. A second reader found them as strict.

**What no fix can reach.** Events that come back after an operator has ended the wait. The later ones have landed by then, so they can only land late or not at all.

**Still open.** Events that fail their checksum hold nothing back, so an intact copy lands them after later ones: `TestP2AnIntactCopysEventsKeepTheirOrder`. The same wait would fix that. It was not made, as both releases promise that the events after such damage land by themselves, and there is seldom a copy to wait for.

**Tried, and taken out.** `FirstRefused` was made to count every gap. Eight of the shipper's tests of damage then failed, among them `TestP1DamageLosesOnlyItsRecord` and `TestP5RotNeverDoublesOrDelaysPastTheWatermark`, which want the later events to land with no operator. The journal and the cell are the same whether or not a backup exists somewhere, so the wait would hold for every flipped bit. It would keep all later events on a disk that has begun to fail, until that is full and refuses appends. That risks events to keep an order which changes no bill.

**Release 0.4.** What remained is a limit. `TestP2EventsThatFailTheirChecksumLandAfterLaterOnesAtTheirOwnTimes` shows that the watermark waits by name, and that the events land unmoved.
