# Bug 3741: a biller that was frozen can leave staged pages for good

**Area.** biller

**Found by** a model that killed and froze two billers, and crashed their PostgreSQL, for 230 windows of a second.

**Shows.** Table `bill_pages` kept pages of three closed windows that no commit had named. A biller had been frozen at about the end of each. Nobody reads such pages, and the bills were right. Each time can waste as much room as one commit's bills take.

**Cause**, from reading the code. A commit deletes the other batches of its own windows, but a biller that thaws stages its batch after that. Only that biller then drops it. It cannot if it is killed or its context has ended, and `Session.Write` does not try after `Await` has failed.

**Fix.** The statement that stages pages ends by deleting them, unless the head is still the one that their biller knows. It holds the head meanwhile, so pages come either before a commit, which deletes them, or not at all. The leader needs no sweep.

**What is left.** A biller stages a window and dies, and that window then closes with no row because its cell is lost. Those pages stay.

**Test.** `TestBug3741NoPagesAreStagedAfterTheirWindowsCommit`.
