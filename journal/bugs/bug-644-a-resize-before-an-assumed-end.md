# Bug 644: a resize from just before a sandbox's stop was refused by a tracker with no history

**Showed.** A sandbox was resized and stopped between the reading of the history and the first question of `Alive`. The no was true, so the tracker assumed an end. It then refused the resize, with its meters.

**Fix.** A new resize takes back an assumed end, since it shows that the sandbox ran on.

**Test.** `TestBug644AResizeTakesBackAnAssumedEnd`.
