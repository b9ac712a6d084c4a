# Bug 1215: a delayed no preceded the stop

**Found by.** A model, in a search for other doubts that are dated as in [bug 1185](bug-1185-an-assumed-end-preceded-the-true-one.md).

**Cause.** Python and TypeScript sent a round's answers with the time at which the asking began. The agent dates a no at its arrival, but uses the given time if that is over a lease old, as after an outage or a slow answer. A sandbox that had ended during the asking then had its `missing` note before its stop. If its last renew was over a lease before the stop, that time was free.

**Fix.** Both clients send each round's noes in a request of their own, dated after the asking, with a header that makes the agent keep that time. The agent cannot know that time, so its reference tells other clients to do the same.

**Cost.** One more request for a round with both answers.

**Tests.** One in each client checks the requests.

**Area.** trackers
