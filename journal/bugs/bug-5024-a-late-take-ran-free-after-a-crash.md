# Bug 5024: a late take ran free if the agent died before it answered

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A start was confirmed, and its sandbox was never renewed: 0 s for 44.

**Cause.** The client keeps such a take out of its history, so the next agent assumed the run's end. It then took the take for an old one, unless the take was within a lease.

**Fix.** A client's first start ends every run that it does not know. So if the journal lists a run when the client resumes, the take that began that run counts. This needs no new client.

**Cost.** None that was measured.

**Rejected, and what is left.** A client could return the journal's position at which it began. But an old take that the daemon gives again is after that position too, and would wake a stopped sandbox. If the agent dies a second time, between assuming the end and answering the take, this fix is not enough: that was bug 5320.

**Tests.** `TestBug5024…`.
