# Bug 2009: queued answers were dropped

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** While the agent was away, a sandbox ran on, died, and started again. 143 s were billed as 23.

**Cause.** The clients sent all changes before any answer of `alive`, and so dropped the answers of every sandbox that had changed.

**Fix.** [A change waits for its sandbox's earlier answers](../611-a-restart-changes-no-total.md). Only a yes that a resize or stop makes needless is dropped.

**Cost.** After an outage, such a change is confirmed some requests later.

**Tests.** One in each client's tests of its outbox.

**Area.** trackers
