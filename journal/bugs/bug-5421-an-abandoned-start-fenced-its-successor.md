# Bug 5421: a start that was given up fenced the tracker that replaced it

**Area.** trackers

**Found by** a model that tested this release on real processes.

**Showed.** While the agent was paused, a start timed out or its daemon was killed, and another tracker was started. The agent then served the abandoned PUT second, which fenced the only live tracker: in 19 of 20 tries after a timeout in Python, and 3 of 40 after a kill.

**Cause.** The agent drops a request whose client has gone, but net/http learns of that only when its own read has caught up. Python did not close the connection at all.

**Fix.** In its turn, a request asks the kernel whether its client has hung up. The close came before the successor's PUT, so it is seen by then. A Python tracker hangs up when it stops.

**Rejected.** Ordering starts by their connections would need no change in Python, but would refuse a live client on an old pooled connection.

**Cost.** One system call for each request of a tracker. The Python client of 0.6.0 still leaves its connection open, and a proxy must pass the close on.

**Tests.** `TestBug5421AClosedConnectionIsSeenWithNoRead`, `TestBug5421AStartFencesNobodyOnceItsConnectionIsClosed`, and `test_bug_5421_…` in `test_transport.py`.
