# Bug 5321: an end as of now charged an absence if it waited for the next agent

**Area.** trackers

**Found by** a model, in reasoning about its own fix, and then shown on real processes.

**Showed.** As in bug 5032, but the agent was down when the daemon recorded the end. 9.1 s were charged for 1.3, with no mark.

**Cause.** The client then gave the end in its history, where it looked like any dated stop. The start's `heard` note overruled the earlier assumed end.

**Fix.** The Python and TypeScript clients remember which sandboxes of the history the daemon's list left out, until a take, a later resize or a yes. They name a later stop of such a sandbox in the header `Plimsoll-Unnamed`, and the tracker gives it the `missing` note of bug 5032. A Go daemon's tracker cannot restart without it, and needs no mark. [Entry 2440](../2440-only-the-client-knows-a-clearing-up.md) has the options, and the fix that was undone.

**Cost.** A header on those requests. Both the client and the agent must be of this release: with either of 0.6.0, the bill is as in 0.6.0.

**What is left.** A daemon that dies before that end is saved, and then gives it in its own history, is charged up to it, as the manual says of any such stop. A daemon whose sandbox ran until then gives the same history.

**Tests.** `TestBug5321…`, and the tests of that number in both clients. `TestBug5800…` has the histories that the first fix broke.
