# Bug 3760: a renewed biller kept its old role

**Showed.** On real processes, a standby got a biller's certificate, and then the leader did, with no restart. The cell went on refusing the leader, which could no longer register its position. No amount changed.

**Cause.** A connection keeps the certificate that it began with, and a request every 5 s kept one open.

**Fix.** A caller that is refused as `forbidden` closes its idle connections, so its next request shows the present certificate.

**Test.** `TestBug3760ARunningBillerUsesItsNewRoleOnceItIsRefused`.
