# Bug 500: a tracker with no history ends sandboxes that are alive

**Showed.** A daemon restarted with the default, empty history and an `Alive` that said yes. Its sandbox ran for 12.5 s and was billed 2.

**Cause.** A tracker ended every listed sandbox that the history left out, and never asked about it.

**Fix.** The tracker asks `Alive`. A yes lets the sandbox run on with the terms of its last saved take or resize. A tracker ends only sandboxes that a tracker began, and logs each end that it assumes.

**Cost.** An `Alive` that says yes for every name now keeps a forgotten sandbox running. The example daemon had such a function. Release 0.3 never called `Alive` inside `Track`, so the question is asked from another goroutine, and `Track` waits a second at most.

**Test.** `TestATrackerTakesOverTheListedSandboxes`.
