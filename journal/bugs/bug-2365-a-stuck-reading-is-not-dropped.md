# Bug 2365: a disposable host whose reading of the log is stuck is not dropped

**Found by** a model that tried other fixes from outside.

**Showed.** The path from the cell to a replaced host with `--ack landed` lost large packets. The watermark stood for all of the 75 s that were watched, and by the code would stand for an hour.

**Cause.** `shipUntilLeft` vouches for the host across failed attempts. It should do so only for a short time after each page.

**Origin.** It came with the fix of bugs 2072 to 2074.

**Fix.** A reading is vouched for during each wait for a page, which is at most 5 s, and one minute of each step. Its hellos between attempts could still keep a host from being dropped. So once readings have gone on failing for 5 s, the host is silent for `--fence-after`, or a minute if that is less, and 5 s more. Allowing a page only a second dropped a healthy host on a slow link.

**Cost.** Such a host tries less often. With a `--fence-after` of over a minute it still counts as connected.

**Test.** `TestP11ADisposableHostThatCannotReadTheLogIsDropped`.
