# Bug 248: readers got some ids in spite of `--local-ids`

**Showed.** In a run with no fault, a daemon with a microsecond clock dated a meter on a whole millisecond by chance. Its id, and those of the events up to the next meter, reached readers. Release 0.2.0 promised that readers get none.

**Found by** the promise check. The fix of [197](bug-197-local-ids-swallow-a-new-event.md) brought it in.

**Cause.** That fix took one time in whole milliseconds for a sign of a coarse clock, and then shipped ids so that two meters that are alike could be told apart.

**Fix.** No local id is shipped. An event whose first time is in whole milliseconds has the 64-bit hash of its id beside the block, in a new field of the batch and of the log's entry, which released readers ignore. Another journal of the host treats the hash as it does an id. The choice is made when the event is shipped, so it covers a backlog that release 0.2 saved.

**Cost.** Nine bytes for each such event, which is one in a thousand on a fine clock. A record with local ids is decoded twice when it ships. Neither was measured.

**Considered, and not built.** Waiting for a second coarse time would leave the first meter of a pair unprotected. A new version of the block would stop released Go readers.

**Tests.** `TestAFineClockThatShowsAWholeMillisecondShipsNoID`, `TestP1KeysAndNoIDsAreShippedWhateverTheirTimes` (as a later fix renamed it), `TestAHostReadsItsOwnCluesFromAnyKindOfSegment`, `TestP1ABatchThatIsSplitKeepsItsClues`. The second replaces a test that wanted the ids shipped. The test of 197 now knows the second meter by its epoch, and the simulation again excuses no id.
