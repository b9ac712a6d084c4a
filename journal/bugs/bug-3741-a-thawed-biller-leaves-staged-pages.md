# Bug 3741: a biller that was frozen can leave staged pages for good

**Open.** No test shows it.

**Area.** biller

**Found by** a model that killed and froze two billers, and crashed their PostgreSQL, for 230 windows of a second.

**Shows.** Table `bill_pages` kept pages of three closed windows that no commit had named. A biller had been frozen at about the end of each. Nobody reads such pages, and the bills were right. Each time can waste as much room as one commit's bills take.

**Cause**, from reading the code. A commit deletes the other batches of its own windows, but a biller that thaws stages its batch after that. Only that biller then drops it. It cannot if it is killed or its context has ended, and `Session.Write` does not try after `Await` has failed.

**Why it is open.** The fix is for the leader to sweep the unnamed batches of closed windows, without reading the whole table. That has not been tried.
