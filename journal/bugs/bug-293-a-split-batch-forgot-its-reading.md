# A batch that was split lost how far its journal had read the host's ids

**How it showed.** In `TestP1ToP8` at seed 9101006, a copy of a journal landed a retry whose first try another epoch had landed.

**Found by** the simulator, in the fix of bug 207.

**Cause.** A journal that gives up reading its rivals' ids says in each batch how far it got. The store splits a batch that is large or spans a long time, and the parts lacked that field. So they were taken to have read all that had landed by their welcome.

**Fix and cost.** Each part has the field. There is no cost.

**Test.** `TestP1EachPartOfASplitBatchSaysWhatItsJournalHasRead`.
