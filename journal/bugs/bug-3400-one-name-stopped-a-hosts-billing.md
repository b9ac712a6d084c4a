# Bug 3400: after an agent's restart, one name stopped a host's billing

**Found by** daemons on real processes.

**Showed.** A client never resumed, so nothing more of its host was saved. That took any of these:

- Over 8,192 sandboxes ended while the agent was away.
- A sandbox had no history, and the agent saved its late stop and died before the reply.
- A sandbox had no history, and the journal was replaced.

In the first case, an ended sandbox that the journal still listed also ran on.

**Cause.** A name that the agent does not know failed every start, although no caller can mend a resumption. The clients also named sandboxes that their history stopped, and a tracker keeps only its last 8,192 stops.

**Fix.** The clients name only what runs after the history, since [bug 3120](bug-3120-a-client-names-a-sandbox-that-its-history-ends.md). A resumption says `resume`, and an unknown name is then logged and given up. The bill lists its run as `unwatched`, unless it had a stop. A named sandbox whose stop the tracker has saved stays stopped.

**Later.** A resumption now renews an unknown name with no size, so the biller keeps its last, and nothing is given up.

**Tests.** `TestBug3400…` in `internal/agent`, and the tests of that number in both clients.

**Area.** trackers
