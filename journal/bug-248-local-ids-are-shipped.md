# Bug 248: readers get some ids in spite of `--local-ids`

**Showed.** In a run with no fault, a daemon with a microsecond clock dated a meter on a whole millisecond by chance. Its id, and those of the events up to the next meter, reached readers. Release 0.2.0 promised that readers get none.

**Found by** the promise check. The fix of [197](bug-197-local-ids-swallow-a-new-event.md) brought it in.

**Cause.** That fix takes one time in whole milliseconds for a sign of a coarse clock, and then ships ids so that two meters that are alike can be told apart.

**Open.** No event is lost or billed wrongly, and 197 lost one, so its fix stays.

**Considered, and not built.** Waiting for a second such time would make the chance a thousand times smaller, but would leave the first meter of a pair unprotected, which is 197 again. Shipping a hash that readers are not given would mend both. That needs a new block format.

**Test.** `TestAFineClockThatShowsAWholeMillisecondShipsNoID`, which is expected to fail.
