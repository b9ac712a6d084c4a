# Bug 2364: a long queue that is replayed while cut off is moved

**Open.** Found by a model that tried other fixes from outside.

**Showed.** An agent restarted while cut off, and its daemon at once sent 15,000 queued meters in order. 4,000 were moved to a later window. The total was right.

**Cause.** `leastTime` ignores the wait for retries, and goes by when records were saved.

**Origin.** It came with the fix of bug 2076, which stays, since that bug stopped the cell. No fix has been tried.

**Test.** None yet.
