# Bug 5051: a reader reports a false database to a new cell

**Area.** access

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** Before the biller's first start, a reader's certificate reported a database that did not exist. The biller then exited 1, and with `--new-db` gave every row the reader's id prefix.

**Cause.** A cell believed readers until it had heard a biller's certificate, since the billers of 0.5.0 had no other. That is what bug 3322 left.

**Fix.** The request needs the role `biller` or `operator`, at every level. So does a position whose owner has a database's form, since a biller takes that for a database too. `Certified`, `Guarded` and the rule for readers are deleted.

**Cost.** A biller that still has a reader's certificate must be given its role before the replicas are upgraded. If it is not, a running one bills on and warns, its position stands still, and it cannot restart. It takes a new certificate without a restart.

**Rejected.** Trusting readers until level 4. The biller would then fail at `cell upgrade`, when there is no way back, and the rule would stay in the code.

**Test.** `TestBug3322OnlyABillerOrAnOperatorSpeaksForADatabase`, `TestBug3322OnlyAPositionThatNeedsABillersRoleIsTakenForADatabase`.
