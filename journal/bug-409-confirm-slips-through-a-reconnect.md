# Bug 409: `--confirm` misses a forgotten journal while its host's other one reconnects (open)

**Shows.** A host has two journals, and step 6 of a recovery misses the one that the survivor does not know. The bills prove that, and `cell recover --confirm` is refused at first. It retries by itself, and then succeeds. When the missed journal returned, in two runs, its billed events were left out and the watermark stalled on it as `damaged` until a loss was declared. Their bills stayed right.

**Found by** a tester, a model.

**Cause.** `CheckNoneForgotten` excuses the unknown runs of a host that has an epoch with no session at that moment. The other journal's agent reconnects every 2 s until the confirmation, so one of the command's retries falls between two connections. The tester read that from the code and the agent's log, and the test shows the gap in the leader.

**Why it is open.** No fix was tried: it was found after the release's code was frozen. The tester suggests counting an epoch as absent only after some seconds with no session.

**Test.** `TestP6TheBillsShowAForgottenJournalWhileItsHostsOtherOneReconnects`, an expected failure.
