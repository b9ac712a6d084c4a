# Bug 2220: a less exact history doubled its meters

**Found by.** A model that tested the fix of bug 2001 from outside. No release has the bug.

**Showed.** A daemon kept its times or uptimes to 100 ns, and restarted with that history. 400 calls were billed as 800.

**Cause.** [The digits below the microsecond tell meters apart](../610-which-meters-are-the-same.md), and only the loss of all three was allowed for.

**Fix.** An uptime in whole 10 ns is not compared, and the clients give none. Nor is a time in whole 100 ns. A time in whole 10 ns equals any that can be rounded to it.

A float alters those digits without zeroing them, and can move a time into the next or previous microsecond, which release 0.4.0 billed twice too. So in the history that a daemon first gives, an uptime equals any that a float can have turned into it. So does a time that is within a nanosecond of a float, and the journal then looks in the other microsecond too. Two near readings that one tracker is given stay two. The clients keep the remainders of near process ids far apart.

**Cost.** If `time.Now()` dates two equal meters in one microsecond and neither has an id, a few such pairs in a hundred count once. In release 0.4.0 all did.

An unsaved meter of such a history is also taken for a retry if an equal one, less than 256 ns from it, was saved and the history leaves that out.

**Through the agent.** The TypeScript client and the agent each cut a time to microseconds, so a float that was a little low became another time. Both now keep the nanoseconds. Rounding instead would change the ids of saved changes. A daemon that cuts the float itself gives the very time of a new meter, so the manual asks for nine decimals or rounding.

**Tests.** `TestBug2220…` in `host` and `internal/agent/hosted`, and one in each client.

**Area.** trackers
