# Bug 3120: a client named a sandbox that its own history ended

**Found by** the TypeScript test of 20,000 sandboxes, before any release had it.

**Showed.** The agent was killed with 14,000 ends in the client's queue. 5,808 of those sandboxes were renewed after their reaps, and billed again from then.

**Cause.** At a resume the clients named every sandbox whose stop was unconfirmed, and relied on the agent to prefer the history's stop. The counts suggest that the agent remembers only the last 8,192 stops of a history.

**Fix.** The clients name only what runs once the queued changes have happened.

**Tests.** That test, and the seeded stories of both outboxes.

**Area.** trackers
