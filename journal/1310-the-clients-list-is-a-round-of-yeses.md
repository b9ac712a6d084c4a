# 1310: the clients treat the start's list as a round of yeses

**Problem.** A tracker now starts with the list of running sandboxes. The agent can renew those as of the PUT's arrival. But a client may wait a minute for its agent, and a sandbox that dies meanwhile would be charged until the arrival.

**Options.**

1. Let the PUT renew. It is one request fewer, and overcharges by the length of the wait.
2. Ask `alive` before the PUT. Bugs 2018 and 2239 came from that.
3. Queue the list as if `alive` had said yes for each name when the daemon gave it.

**Choice.** The third. It needs no new mechanism: later answers queue behind that round as behind any other. The start waits until the round is saved, which ends bug 2501.

**What went with it.** The clients read no list of the journal's, ask about no made-up name, and keep no recent meters. A meter has its own dimensions, so it waits for no other change, and a hibernated sandbox keeps only the time of its stop.

**What was added.** A change that is given again must stay out of a history, where it would pass for the latest. With whole-second times, the time alone cannot tell it from a restart. So a sandbox also keeps the ids of the changes of its latest time.

**Left.** After an agent's restart on a replaced journal, a sandbox that had no history is unknown. That held up every other sandbox, until [bug 3400](bugs/bug-3400-one-name-stopped-a-hosts-billing.md).
