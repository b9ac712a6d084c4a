# Bug 790: a take that is given again overrules the assumed end of its run

**Showed.** By reading, and then in a test. A sandbox died at an unknown time, and the next tracker assumed its end. Its take was then given again. The journal knew the take, but saved its `heard` note. By rule 10 the take then held past the assumed reap, and the last renew was charged a whole lease.

**Fix.** The journal leaves out the `heard` note of a recorded change that it already has. The tracker says the note afterwards if the change still counts.

**Test.** `TestATrackerTakesOverTheListedSandboxes`.
