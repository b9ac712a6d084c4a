# Bug 5320: a late take runs free if its answer is lost twice

**Open.**

**Area.** trackers

**Found by** a model, in reasoning about its own fix. Only a test in simulated time has shown it.

**Showed.** As in bug 5024, but the agent dies again between the client's resumption and its answer to the take.

**Cause.** The first resumption assumes the run's end, so the second finds the run unlisted. The take then looks like an old one that is given again.

**Considered, and not built.** Counting any take whose run has only an assumed end would wake dead sandboxes. The client could say which changes it has already posted, which needs a new field in the request.

**Test.** `TestBug5320…` is expected to fail.
