# Bug 2364: a long queue that is replayed while cut off is moved

**Found by** a model that tried other fixes from outside.

**Showed.** An agent restarted while cut off, and its daemon at once sent 15,000 queued meters in order. 4,000 were moved to a later window. The total was right.

**Cause.** `leastTime` ignores the wait for retries, and goes by when records were saved.

**Origin.** It came with the fix of bug 2076.

**Fix.** During the wait for retries, no event is moved past the time at which the previous process last ran. An event from before the backlog is still moved. After the wait, a connected host would move the queue too.

**Cost.** The store needs room for such a queue.

**Test.** `TestALongQueueThatIsRetriedAfterAStartKeepsItsTimes`.
