# Bug 5015: the biller's timeout defeated synchronous replication

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** With a synchronous standby out of reach, a new window appeared after 59 s, although no standby had it.

**Cause.** When a request is given up, the driver has the server cancel it. A cancelled commit stops waiting for standbys, and becomes visible. A biller that was stopped, or that left a primary, did the same.

**Fix.** A commit is never cancelled: its connection only closes (`dbconn.Uncancelled`). The server's session goes on waiting, and holds the head's lock, so the next try waits too. The statements before a commit travel with it, and so cannot be cancelled either. They get a `lock_timeout` just beyond the caller's, or each try would leave a session behind.

**Tried.** Sending the commit by itself would cost a round trip for each close. Closing the socket does not help alone, since the driver cancels after any failed read.

**Cost.** One more statement in a round trip that is made anyway. A commit that was given up may still happen, which a Session already allowed for.

**Test.** `TestBug5015ACommitThatIsGivenUpStillWaitsForTheSynchronousStandby`.
