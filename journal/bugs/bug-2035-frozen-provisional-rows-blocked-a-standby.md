# Bug 2035: a frozen leader's provisional rows blocked its standby

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** The leader froze while it stored provisional rows. The standby logged that it took over, and a window then waited 26.5 s.

**Cause.** That of [bug 2034](bug-2034-a-cut-off-leader-stopped-all-bills.md). Here the statement was whole, so the server ended the transaction after 30 s.

**Fix.** The same, at no cost.

**Test.** That bug's, and `TestBug2035NoWindowWaitsForProvisionalRows`, which closes windows while another client has `drafts` locked.
