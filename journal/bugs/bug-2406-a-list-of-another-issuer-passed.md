# Bug 2406: the biller took a PostgreSQL certificate whose issuer had no revocation list

**Found by.** It was left open by the fix of bug 510.

**Showed.** With `sslcrl` naming another CA's list, a revoked server was accepted in silence. libpq refuses that.

**Cause.** A certificate was checked only against the lists of its own issuer, even if there were none.

**Fix.** Once any list is given, each issuer in the chain needs one.

**Cost.** None.

**Test.** `TestBug2406AListOfAnotherIssuerVouchesForNothing`.
