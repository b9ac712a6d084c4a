# Bug 20: single appends filled a small journal for good

**Showed.** With `--max-bytes` up to about 66 MiB, every new id got `journal_full` after 587,737 events, all of which had landed.

**Found by** the review of release 0.2.0.

**Cause.** A small commit takes far more of the log of ids than its id takes of a sorted file. The logs spent the budget before they held enough ids to be written out.

**Fix.** Logs that take over a quarter of the budget, and much more than their ids need, are written out early. Ids that no wait would let go count for less than the whole budget.

**Cost.** More, smaller files of ids under a small budget.

**Tests.** `TestSingleAppendsWithIDsNeverFillASmallJournal` and `TestIDsFromALargerBudgetDoNotFillASmallerOneForGood`.
