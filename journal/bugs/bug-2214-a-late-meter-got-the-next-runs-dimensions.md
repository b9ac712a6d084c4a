# Bug 2214: a late meter got the next run's dimensions

**Found by.** A model that tested these fixes from outside.

**Showed.** A sleeper's meter was recorded just after the wake that followed it. After a restart it got the wake's dimensions.

**Cause.** The tracker knew no earlier change, and the journal kept only the last dimensions.

**Fix.** The journal also keeps each sandbox's dimensions from before its last take.

**Cost.** One more record for each sandbox that wakes with dimensions.

**What is left.** After a restart, a meter that is later still can get later dimensions: one that two takes have overtaken, or one that any change has, if the history leaves out its running sandbox.

**Tests.** `TestBug2214…` in `host`.

**Area.** trackers
