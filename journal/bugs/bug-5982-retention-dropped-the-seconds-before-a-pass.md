# Bug 5982: retention dropped the seconds before a pass

**Area.** store

**Found by** a model that tested the fix of bug 5108 on real processes.

**Showed.** A host was away for longer than `--retain`, with a stop that was dated 3 s before it left, and the biller restarted. The sandbox was listed as `not_retained`. Release 0.6.0 listed nothing. No amount was shown to be wrong.

**Cause.** That fix kept the unsealed windows from their first entry, where 0.6.0 kept 10 s more.

**Fix.** Those 10 s are kept again, until the watermark leaves the window in which the pass began.

**What failed.** Keeping them for every pass. One that begins during a return then pinned all of it, and a third of the seeds whose host leaves again jammed. So they are kept only if the watermark was under 10 s old.

**Cost.** Ten seconds of log. A host that leaves while the watermark is further behind gets only what waiting would keep.

**Test.** `TestBug5982RetentionKeepsTheSecondsBeforeAHostWasPassed`.
