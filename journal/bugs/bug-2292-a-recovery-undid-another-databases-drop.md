# Bug 2292: a recovery undid another database's drop

**Found by** a model that tested recoveries on real processes. It was never released.

**Showed.** One of two databases dropped a cell, which was then recovered with the other's bills. A host got in, so the first could not resume the cell, and billed 100 of 1,000 tokens.

**Cause.** The fix of [bug 2290](bug-2290-a-recovery-forgot-a-resumed-cell.md) removed the cell's mark whoever had set it.

**Fix.** `--bills` removes only a mark under the database's own name. With TLS that is a certificate's, so `--resume-cell` records it in the pin.

**What the bills cannot tell.** They do not show whether the other database has resumed the cell since. `--bills` names that biller, and the operator decides. Two databases that share a certificate also share a name, once the one given has resumed the cell.

**Test.** `TestBug2292ARecoveryKeepsTheDropThatAnotherDatabaseMade`.
