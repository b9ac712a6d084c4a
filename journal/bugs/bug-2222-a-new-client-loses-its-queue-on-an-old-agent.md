# Bug 2222: a new client loses its queue on an old agent

**Found by.** A model that tested the fix of bug 2205 from outside.

**Showed.** A Python or TypeScript client worked with an agent of release 0.4.0 until that was away for 63 s. The queued changes were then refused as `invalid`, and not billed.

**Cause.** A change that has waited a minute has the field `waited_ms`, which that agent does not know. A tracker needs an agent of its own release or later, but nothing checks that when it starts.

**Fix.** None yet. Upgrade the agent first, and roll the client back with it.

**Cost.** None.

**Tests.** `TestBug2222…` in `internal/testing/e2e/kittest` is expected to fail.
