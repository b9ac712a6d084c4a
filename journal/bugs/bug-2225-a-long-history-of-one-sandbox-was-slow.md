# Bug 2225: a long history of one sandbox took minutes

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** Go's `Track` took 140 s for one sandbox with 60,000 resizes, and renewed nothing meanwhile.

**Cause.** It queued the whole history before any was saved. A sandbox keeps all its queued changes, and puts them in order at each further change.

**Fix.** After a thousand changes of one sandbox, it waits until the journal has saved them or has failed.

**Cost.** While the journal fails, such a history is as slow as before.

**Test.** `TestBug2225…` in `host`.

**Area.** trackers
