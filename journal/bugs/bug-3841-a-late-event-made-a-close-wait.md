# Bug 3841: one late event made a close wait for the whole state

**Area.** biller

**Found by** a model that read the code.

**Showed.** If a late event needed renews from before the transcript, its window waited for the state to be saved. That takes 14 s with ten million sandboxes, and such a fleet would have such an event in most windows. The test for it also missed two cases, in which a restart needed the cell: a step with some meters must be read whole, wherever the late event lies; and a takeover's stretch cleared the trail of the stretch before it.

**Fix.** What each search finds is stored with the transcript, and a load looks there. A load's trails go on across stretches. The rule for when to save is deleted.

**After a takeover.** A standby's steps can be finer than the leader's saved ones, so it may make no search where a load of its first window needs one. The load then read the cell, and listed the sandbox as `not_retained` if that was gone. Such a window now waits for the new leader's own save: one with a late event that is placed before the old leader's save, and that has a step of renews begin after it. That costs one close up to 14 s with ten million sandboxes.

Waiting after every late event was tried first, but it also held up closes whose finds suffice. Storing the renews after every late event cannot be whole, since the standby's trails begin where it loaded.

**Tests.** `TestBug3841ALoadAfterATakeoverReadsNoCell`, and `TestBillsAreTheSameWhenEachStartLoadsATranscript`, which is seeded, and fails if a load reads a cell.
