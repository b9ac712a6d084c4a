# Bug 2365: a disposable host whose reading of the log is stuck is not dropped

**Open.** Found by a model that tried other fixes from outside.

**Showed.** The path from the cell to a replaced host with `--ack landed` lost large packets. The watermark stood for all of the 75 s that were watched, and by the code would stand for an hour.

**Cause.** `shipUntilLeft` vouches for the host across failed attempts. It should do so only for a short time after each page.

**Origin.** It came with the fix of bugs 2072 to 2074, which stays, since those dropped healthy hosts for ever. No fix has been tried.

**Test.** None yet.
