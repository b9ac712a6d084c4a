# Bug 3841: one late event made a close wait for the whole state

**Area.** biller

**Found by** a model that read the code.

**Showed.** If a late event needed renews from before the transcript, its window waited for the state to be saved. That takes 14 s with ten million sandboxes, and such a fleet would have such an event in most windows. The test for it also missed two cases, in which a restart needed the cell: a step with some meters must be read whole, wherever the late event lies; and a takeover's stretch cleared the trail of the stretch before it.

**Fix.** What each search finds is stored with the transcript, and a load looks there. A load's trails go on across stretches. The rule for when to save is deleted.

**What is left.** A standby's steps can be finer than the leader's saved ones, so it may make no search where a load of its first window needs one. The load then reads the cell, and lists the sandbox as `not_retained` if that is gone. 4,000 seeds did not show it, since it needs a late event that is placed just before where the standby loaded, and a save by the leader in between. `TestBug3841ALoadAfterATakeoverReadsNoCell` shows it. It lasts until the new leader's first save.

Two fixes were weighed and not made. Having such a window wait for a save would bring back the 14 s close, just after a takeover. Storing the renews after every late event, needed or not, cannot be whole, since the standby's trails begin where it loaded.

**Test.** `TestBillsAreTheSameWhenEachStartLoadsATranscript`, which is seeded, and fails if a load reads a cell.
