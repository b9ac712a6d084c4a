# Bug 459: a cut-off image's repair of a meter lands after its original's void

**Showed.** Three meters overtook a resize and the end that followed it. The original mended both, and all landed. A cut-off image was given the same history. 5.8 s were billed as 8.8.

**Found by** the author of the fix of [450](bug-450-a-meter-empties-the-tail.md), with a fuzzer. It was there before that fix.

**Cause** (by reading). The image's tracker says the meters again for the resize, and then with no lease for the stop. Its voids have the same ids as the original's, so the recall leaves them out. Its repairs have new ids, land last, and give the leases back. The reverse, a void that lands after a later take's repairs, costs time.

**Not fixed,** and no fix was tried. The recall would have to keep a repeated void that follows a new repair, though its id has landed.

**Test.** `TestAnImagesRepairOfAMeterDoesNotUndoItsOriginalsVoid` shows it.

**Ended in 0.4** by [the tracker that only states facts](../315-a-tracker-that-only-states-facts.md). There are no repairs or voids left to undo each other. Its test is now a plain assertion.
