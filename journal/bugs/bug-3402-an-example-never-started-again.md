# Bug 3402: an example daemon never started again after a refused resize

**Showed.** The Go example kept a refused resize of a sandbox that had never run. It then named that sandbox as running, which failed every start. The TypeScript example did the same if it died before the refusal.

**Fix.** Only a take makes an example name a sandbox. The Go example takes back a refused change, as the others did.

**Test.** `wantARefusedResizeToFailNoStart`, for all three examples.

**Area.** trackers
