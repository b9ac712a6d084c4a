# Bug 1161: a lost early row changed with no 410

**Found by** a model that read the code of `--history`.

A row closed early by tenant, a follower read it, and a failover lost it. Under `tally --history` it was closed again with other amounts, and the follower got the new row under the id that it had already charged.

Only a commit with a `forgotten` entry changed the database's basis. But a sandbox is listed once and then charged in many windows, and a biller that starts from an older checkpoint can remember what the last one had forgotten.

Now each commit of rows changes the basis, once the biller has forgotten anything. That does not depend on which sandboxes are listed, and also protects `bills --after-commit`. The price is a 410 for lost early rows that have not changed. Whole windows are still compared by their fingerprint, and doubt about those alone no longer stops a follower when the basis changes.

Comparing the early rows themselves would need the list of their tenants in the cursor.

**Test.** `TestBug1161AFollowerIsToldOfALostEarlyRowOfABillerThatForgot`.
