# Bug 463: a rehearsal lost the events that a wrapper added to it

**Showed.** A `Recorder` batched its daemon's own meters with the tracker's appends. 156 were confirmed, and 59 billed.

**Found by** a tester, who was trying the first fix of [bug 452](bug-452-a-recorder-that-renames.md). That fix caused it, and no release had it.

**Cause.** A rehearsal answered that every event of its call was a duplicate, and saved none.

**Fix.** The rehearsal is gone. That reopens part of bug 452.

**Test.** `TestP1AllThatATrackersRecorderHasConfirmedIsSaved` fails with the rehearsal.
