# Bug 5031: a long absence was charged for a dead sandbox

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A daemon returned after more than `--max-late`, and did not name a sandbox of its history. 3,017 s were charged for 2.

**Cause.** The start's id had expired. The tracker took the start for unsaved, and renewed the sandbox at the horizon.

**Fix.** That renew waits for the list of running sandboxes, unless a later change shows that the sandbox ran.

**Cost.** None that was measured.

**Tests.** `TestBug5031…`.
