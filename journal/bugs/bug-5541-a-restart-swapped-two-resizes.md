# Bug 5541: an agent's restart swapped two resizes

**Area.** trackers

**Found by** a model that tried to break the fixes of bugs 5020 to 5032 on real processes.

**Showed.** The second of two resizes was dated 30 ms before the first. The bill went by their times until the agent restarted, and then by the order given.

**Cause.** A tracker orders resizes by their times if it can vouch for the clock, but never within a history. A client's history has the order of recording.

**Fix.** When a client resumes, a change whose uptime bears its time out is ordered as when it was recorded. The manual says that two resizes go by their times.

**Cost.** None that was measured.

**Rejected, and what is left.** The order given cannot win, since daemons also hear of resizes out of order, and the two cases leave the same record. Resizes with no uptime, and those in a daemon's own history, still go by the order given there.

**Tests.** `TestBug5541…`.
