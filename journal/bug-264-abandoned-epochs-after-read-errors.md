# Bug 264: a moment of read errors leaves epochs that hold the watermark (open)

**Shows.** Every read of one busy host's journal gave `EIO` for 0.8 s. The host went from epoch 1 to epoch 9, and every saved event landed once. But epoch 2 held the watermark as `unreachable` to the end of the run, so no later window was closed, billed or archived. Also, 261 events landed under another epoch and seq, and some later events landed before earlier ones.

**Found by** the promise check, in its run of disk faults.

**Cause.** A page that gives `EIO` twice counts as damaged at once, so the shipper asks for a new epoch that carries the events after it. The store enrols that epoch. Events that were saved meanwhile cannot be read either, so `Begin` returns `ErrStalePlan`, and `Shipper.begin` withdraws the request. The journal forgets the request's id, and nothing tells the store. The epoch stays live with no journal. Each further round leaves another. Release 0.2.0 withdraws in the same way; it was not run against this fault.

The new seqs and the order follow from going on around unreadable events, and landing them once they can be read.

**Why it is open.** No fix was tried. A copy of the journal may begin the same epoch, so the store cannot simply close it. A sound fix keeps withdrawn requests in the journal's state and names them in the hello, which changes a format. Waiting before `EIO` counts as damage would make it rarer, and would keep the seqs and the order through a short fault.

**Way out.** A restart of the agent does not help. Declare the abandoned epochs lost. In the test's scenario the watermark then resumes, with every event landed.

**Test.** `TestP8TheWatermarkResumesAfterAJournalsReadsFailedForAMoment`. With only one event saved during the fault, the watermark resumes unaided.
