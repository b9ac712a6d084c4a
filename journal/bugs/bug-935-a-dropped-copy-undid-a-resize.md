# A dropped copy undid a resize

**How it showed.** A move was aborted, the old host resized the sandbox, and a second move followed within a second of the abort. If the second adopt gave no sizes, the sandbox was billed at the size from before the resize, until an event gave sizes again. The bill could be too high or too low. Release 0.3.0 has the same rule.

**Found by** `TestP10Bills`, seed 993001.

**Cause.** The aborted copy deposed the old host's stay, since the resize came within a second of the copy's adopt and so looked like a renew that had raced a real move.

**Fix.** A renew that races a move repeats the old sizes. So a dropped copy no longer deposes a stay whose sizes or dimensions changed after the copy began. Letting no dropped copy depose would instead misbill a renew that races two real moves, which `billingtest.Cases` now has.

`go test ./internal/testing/truth -run ReallyRan -stories 300000` bills 900,000 stories with more than one host. Before the fix 37 were wrong, and after it one is, for another cause.

**Left.** The fix applies only if the copy's adopt landed at level 2. A biller takes its own verdict on old events for what has been charged, so a new verdict on events that 0.3.0 has billed could refund what was never charged. A change of the lease alone is still not inherited, since a renew that races a move can give another lease.

**Tests.** `TestP9WorkedExamples`, `TestBug935ADroppedCopyUndoesAResizeOnlyAtLevel1` and `TestP9AbortedMovesAreBilledAsTheNaiveRulesSay`.

**At level 1** the bill now lists such a stay as `unknown_size`. Rule 3 runs again as if every adopt had landed at level 2, but only for a name in which the level has decided a clause.
