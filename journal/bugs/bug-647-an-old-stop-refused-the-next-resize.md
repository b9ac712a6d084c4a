# Bug 647: an old stop that was given again made the tracker refuse a resize in the same request

**Showed.** The tracker takes a stop as new until the journal has answered. A resize in the same batch was refused at once, so the sandbox was billed at its old size.

**Fix.** The agent begins a new batch at a resize that follows any stop of its sandbox. The first fix left out a stop with a take after it, and that take can be a repeat too. A Go daemon waits for each change, and meets this only if it goes on after a call has timed out.

**Test.** `TestBug647AnOldStopInTheSameRequestRefusesNoResize`.
